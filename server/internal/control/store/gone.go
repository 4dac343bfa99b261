package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway that was removed must stay so, though the store loses that and a stale memory
// still has it as a member. The memory of the removal may be the stale one, and another gateway
// have that address by now. So it counts only against the incarnation that was removed.

func goneKey(p steering.Peer) string {
	return fmt.Sprintf("%s%v/%d", gonePrefix, p.Addr, p.Incarnation)
}

func putGone(p steering.Peer) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(deadKey(p), ""), putJSON(goneKey(p), p)}
}

// putMissing gives way to a memory of the removal, which may have come since the caller looked.
func putMissing(g fleet.Gateway) clientv3.Op {
	key, removal := gatewaysPrefix+g.Name, goneKey(steering.Peer{Addr: g.Addr, Incarnation: g.Was})
	return clientv3.OpTxn([]clientv3.Cmp{unchanged(key, 0), unchanged(removal, 0)}, []clientv3.Op{putJSON(key, g)}, nil)
}

// withPeer adds one. None is ever deleted, or written twice but in a race.
func withPeer(peers []steering.Peer, value []byte) ([]steering.Peer, error) {
	var p steering.Peer
	if len(value) == 0 {
		return peers, nil
	} else if err := json.Unmarshal(value, &p); err != nil || slices.Contains(peers, p) {
		return peers, err
	}
	return append(peers, p), nil
}

// gone is a set of keys.
type gone map[string]bool

func (keys gone) has(missing fleet.Gateway) bool {
	return missing.Incarnation == fleet.Missing && keys[goneKey(steering.Peer{Addr: missing.Addr, Incarnation: missing.Was})]
}

// keepRemoved stores the removals that are remembered, and undoes what staler memories have put back. It returns all that it knows of.
func (s *Store) keepRemoved(ctx context.Context, remembered fleet.Members) (gone, error) {
	resp, err := s.txn(ctx, nil, getPrefix(gonePrefix))
	if err != nil {
		return nil, err
	}
	keys := gone{}
	for _, kv := range results(resp, 0) {
		keys[string(kv.Key)] = true
	}
	var ops []clientv3.Op
	removed := remembered.StillGone()
	for _, g := range remembered.Removed {
		removed = append(removed, g.Peer)
	}
	for _, p := range removed {
		if p.Incarnation != fleet.Missing && !keys[goneKey(p)] {
			keys[goneKey(p)], ops = true, append(ops, putGone(p)...)
		}
	}
	if err := s.inBatches(ctx, ops); err != nil {
		return nil, err
	}
	stored, err := s.Members(ctx)
	for _, g := range stored.Gateways {
		if err == nil && keys.has(g) {
			err = s.ForgetMissing(ctx, g)
		}
	}
	return keys, err
}

// ForgetMissing deletes a record that only a stale memory has put there. It returns ErrConflict if that is no longer g.
func (s *Store) ForgetMissing(ctx context.Context, g fleet.Gateway) error {
	key := gatewaysPrefix + g.Name
	resp, err := s.txn(ctx, nil, clientv3.OpGet(key))
	if err != nil {
		return err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	if stored, known := members.Named(g.Name); err != nil || !known {
		return err
	} else if stored != g || g.Incarnation != fleet.Missing {
		return ErrConflict
	}
	_, err = s.In(resp.generation).txn(ctx, []clientv3.Cmp{unchanged(key, results(resp, 0)[0].ModRevision)}, clientv3.OpDelete(key))
	return err
}

func (s *Store) inBatches(ctx context.Context, ops []clientv3.Op) error {
	for _, batch := range batches(ops) {
		if _, err := s.txn(ctx, nil, batch...); err != nil {
			return err
		}
	}
	return nil
}
