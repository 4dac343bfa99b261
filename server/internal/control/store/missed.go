package store

import (
	"context"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// SetMissedOrder keeps or drops an operator's order for a host that may be off.
func (s *Store) SetMissedOrder(ctx context.Context, host netip.Addr, missed bool) error {
	op := clientv3.OpDelete(missedPrefix + host.String())
	if missed {
		op = clientv3.OpPut(missedPrefix+host.String(), "yes")
	}
	_, err := s.txn(ctx, nil, op)
	return err
}

// MissedOrder reports whether one is kept.
func (s *Store) MissedOrder(ctx context.Context, host netip.Addr) (bool, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(missedPrefix+host.String()))
	return err == nil && len(results(resp, 0)) > 0, err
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
