package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Each step of a change of the signals' key has a record of its own, and the highest serial counts. So no stale memory can undo one.

func keysKey(k steering.Keys) string { return fmt.Sprintf("%s%019d", keysPrefix, k.Serial) }

func putKeys(k steering.Keys) []clientv3.Op {
	if k.Serial == 0 {
		return nil
	}
	return []clientv3.Op{putJSON(keysKey(k), k)}
}

// withKeys ignores a deletion, which comes with a later step.
func withKeys(known steering.Keys, value []byte) (k steering.Keys, err error) {
	if len(value) > 0 {
		err = json.Unmarshal(value, &k)
	}
	if k.Serial > known.Serial {
		return k, err
	}
	return known, err
}

// StepKeys stores what step makes of the members, unless that fails. It returns ErrConflict if the keys, the
// gateways or the fronts have changed meanwhile, and ErrRestoring while some of those may be unknown.
func (s *Store) StepKeys(ctx context.Context, step func(fleet.Members) (steering.Keys, error)) error {
	resp, err := s.txn(ctx, nil, getPrefix(membersPrefix))
	if err != nil {
		return err
	} else if stageIn(results(resp, 0)) != fleet.Whole {
		return ErrRestoring
	}
	m, err := withMembers(fleet.Members{}, results(resp, 0))
	if err != nil {
		return err
	}
	next, err := step(m)
	if err != nil || next == m.Keys {
		return err
	}
	at := resp.Header.Revision
	same := []clientv3.Cmp{unchangedSince(keysPrefix, at), unchangedSince(gatewaysPrefix, at), unchangedSince(frontsPrefix, at)}
	_, err = s.In(resp.generation).txn(ctx, same, append(putKeys(next), clientv3.OpDelete(keysPrefix, clientv3.WithRange(keysKey(next))))...)
	return err
}

// OwesKeys reports whether a change of the keys is unfinished, or has yet to follow a revocation. It goes by the order of the writes.
func (s *Store) OwesKeys(ctx context.Context) (bool, error) {
	resp, err := s.txn(ctx, nil, getPrefix(keysPrefix), getPrefix(revokedPrefix, clientv3.WithKeysOnly()))
	if err != nil {
		return false, err
	}
	var changed int64
	for _, kv := range results(resp, 0) {
		changed = max(changed, kv.ModRevision)
	}
	m, err := withMembers(fleet.Members{}, results(resp, 0))
	return !m.Keys.Settled() || slices.ContainsFunc(results(resp, 1), func(kv *mvccpb.KeyValue) bool { return kv.ModRevision > changed }), err
}
