package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// anyBuckets is for reading claims only to count them.
const anyBuckets = 1<<32 - 1

// Retire marks as dying a gateway that is vacant, and whose agent has stopped. Its
// gate may still be answering pings, and then no front would.
func (s *Store) Retire(ctx context.Context, name string) error {
	g, conditions, err := s.vacant(ctx, name)
	if err != nil {
		return err
	}
	free, err := s.checkLockout(ctx, name)
	if err != nil {
		return err
	}
	err = s.replace(ctx, g, inLife(g, fleet.Dying), append(conditions, free, unchanged(presentPrefix+name, 0))...)
	if errors.Is(err, ErrConflict) {
		return errors.New("its agent is still in touch with the store")
	}
	return err
}

// RemoveGateway forgets a dead gateway, once others have beaten every claim
// that was made at its address. So no bucket's highest epoch leaves the store.
//
// Its address stays listed as removed. A front that missed its death learns
// from that to refuse its lease, and a peer to stop waiting for it. The revocations come in the same write.
func (s *Store) RemoveGateway(ctx context.Context, g fleet.Gateway, revoked ...fleet.Revocation) error {
	key, bases, changes := gatewaysPrefix+g.Name, basesPrefix+g.Addr.String()+"/", changesPrefix+g.Addr.String()+"/"
	free, err := s.checkLockout(ctx, g.Name)
	if err != nil {
		return err
	}
	resp, err := s.txn(ctx, nil, clientv3.OpGet(key), getPrefix(bases), clientv3.OpGet(stageKey), getPrefix(changes))
	if err != nil {
		return err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	if err != nil {
		return err
	} else if stored, _ := members.Named(g.Name); stored != g || g.Life != fleet.Dead {
		return ErrConflict
	} else if stageIn(results(resp, 2)) != fleet.Whole {
		return ErrRestoring
	}
	holdings, err := holdingsIn(results(resp, 1), results(resp, 3), anyBuckets)
	if err != nil {
		return err
	}
	for _, h := range holdings {
		if len(h.Claims) > 0 { // the successors delete them
			return fmt.Errorf("its %d buckets have not all been inherited, which takes a gateway that is serving", len(h.Claims))
		}
	}
	_, err = s.In(resp.generation).txn(ctx, []clientv3.Cmp{unchanged(key, results(resp, 0)[0].ModRevision), free},
		slices.Concat(revoke(revoked...), forgetGateway(g), []clientv3.Op{putJSON(removedKey(g), g)})...)
	if err == nil {
		_ = s.In(resp.generation).expireRemovals(ctx) // or the next removal will
	}
	return err
}

func forgetGateway(g fleet.Gateway) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpDelete(gatewaysPrefix + g.Name), clientv3.OpDelete(witnessedPrefix + g.Name), deletePrefix(sightingsOf(g.Name)),
		deletePrefix(basesPrefix + g.Addr.String() + "/"), deletePrefix(changesPrefix + g.Addr.String() + "/"), clientv3.OpDelete(newClaimsKey(g.Addr)),
	}
}

// expireRemovals unlists all but the latest, since every daemon keeps the list. The others still cannot join again.
func (s *Store) expireRemovals(ctx context.Context) error {
	resp, err := s.txn(ctx, nil, getPrefix(removedPrefix, clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortAscend)))
	if err != nil {
		return err
	}
	kvs := results(resp, 0)
	var ops []clientv3.Op
	for _, kv := range kvs[:max(0, len(kvs)-fleet.MaxRemoved)] {
		var g fleet.Gateway
		if err := json.Unmarshal(kv.Value, &g); err != nil {
			return err
		}
		key := string(kv.Key)
		ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{unchanged(key, kv.ModRevision)}, []clientv3.Op{clientv3.OpPut(deadKey(g.Peer), ""), clientv3.OpDelete(key)}, nil))
	}
	return s.inBatches(ctx, ops)
}

func removedKey(g fleet.Gateway) string { return removedPrefix + g.Addr.String() }
