package store

import (
	"context"
	"net/netip"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// SetDrainOrdered notes that a host's drain is an operator's, which its boot must not undo.
func (s *Store) SetDrainOrdered(ctx context.Context, host netip.Addr) error {
	_, err := s.txn(ctx, nil, clientv3.OpPut(orderedPrefix+host.String(), "yes"))
	return err
}

// ForgetDrainOrder deletes that note if stale says so. It returns [ErrConflict] if the note was written again meanwhile.
func (s *Store) ForgetDrainOrder(ctx context.Context, host netip.Addr, stale func() (bool, error)) error {
	key := orderedPrefix + host.String()
	resp, err := s.txn(ctx, nil, clientv3.OpGet(key))
	if err != nil || len(results(resp, 0)) == 0 {
		return err
	}
	if is, err := stale(); err != nil || !is {
		return err
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", results(resp, 0)[0].ModRevision)
	_, err = s.txn(ctx, []clientv3.Cmp{unchanged}, clientv3.OpDelete(key))
	return err
}

// DrainOrdered reads that note.
func (s *Store) DrainOrdered(ctx context.Context, host netip.Addr) (bool, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(orderedPrefix+host.String()))
	return err == nil && len(results(resp, 0)) > 0, err
}
