package store

import (
	"context"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// SetDrainOrdered notes whether a host's drain is an operator's, which its boot must not undo.
func (s *Store) SetDrainOrdered(ctx context.Context, host netip.Addr, ordered bool) error {
	op := clientv3.OpDelete(orderedPrefix + host.String())
	if ordered {
		op = clientv3.OpPut(orderedPrefix+host.String(), "yes")
	}
	_, err := s.txn(ctx, nil, op)
	return err
}

// DrainOrdered reads that note.
func (s *Store) DrainOrdered(ctx context.Context, host netip.Addr) (bool, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(orderedPrefix+host.String()))
	return err == nil && len(results(resp, 0)) > 0, err
}
