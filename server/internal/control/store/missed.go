package store

import (
	"context"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// SetMissedOrder keeps or drops an operator's order for a host, whose disk may lack it.
func (s *Store) SetMissedOrder(ctx context.Context, host netip.Addr, missed bool) error {
	ops := []clientv3.Op{clientv3.OpDelete(missedPrefix + host.String()), clientv3.OpDelete(oldMissedPrefix + host.String())}
	if missed {
		ops = putMissed(host.String())
	}
	_, err := s.txn(ctx, nil, ops...)
	return err
}

// putMissed puts them among the members, which every daemon remembers.
func putMissed(hosts ...string) (ops []clientv3.Op) {
	for _, host := range hosts {
		ops = append(ops, putJSON(missedPrefix+host, host))
	}
	return ops
}

// DropLiftedOrders deletes [fleet.Members.LiftedSinceMissed], once every node has spoken for itself.
func (s *Store) DropLiftedOrders(ctx context.Context) error {
	resp, err := s.txn(ctx, nil, getPrefix(membersPrefix))
	if err != nil || stageIn(results(resp, 0)) != fleet.Whole {
		return err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	var ops []clientv3.Op
	for _, host := range members.LiftedSinceMissed() {
		ops = append(ops, clientv3.OpDelete(missedPrefix+host))
	}
	if err == nil && len(ops) > 0 { // the next call does any more
		_, err = s.In(resp.generation).txn(ctx, []clientv3.Cmp{unchangedSince(membersPrefix, resp.Header.Revision)}, batches(ops)[0]...)
	}
	return err
}

// AwaitMemories fails while the store is being restored, and a front may yet remember an order.
func (s *Store) AwaitMemories(ctx context.Context) error {
	_, err := s.awaitFrontsMemories(ctx)
	return err
}

// MissedOrder reports whether one is kept.
func (s *Store) MissedOrder(ctx context.Context, host netip.Addr) (bool, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(missedPrefix+host.String()), clientv3.OpGet(oldMissedPrefix+host.String()))
	return err == nil && len(results(resp, 0))+len(results(resp, 1)) > 0, err
}

// DrainDead keeps a dead gateway from serving after its next boot. It returns ErrConflict unless it is dead.
func (s *Store) DrainDead(ctx context.Context, name string) error {
	return s.change(ctx, name, func(g fleet.Gateway) (fleet.Gateway, bool) {
		if g.Mode == fleet.Serving {
			g.Mode = fleet.Draining // not Drained, for its successors may have yet to take its buckets
		}
		return g, g.Life == fleet.Dead
	})
}
