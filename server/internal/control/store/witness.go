package store

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// SetWitnessed stores whether a gateway's clients can prove to a successor that it is serving. One of 0.1.0 never says so.
func (s *Store) SetWitnessed(ctx context.Context, g fleet.Gateway, can bool) error {
	op := clientv3.OpDelete(witnessedPrefix + g.Name)
	if can {
		op = clientv3.OpTxn([]clientv3.Cmp{isWitnessed(g)}, nil, []clientv3.Op{clientv3.OpPut(witnessedPrefix+g.Name, fmt.Sprint(g.Incarnation))})
	}
	_, err := s.txn(ctx, nil, op)
	return err
}

func isWitnessed(g fleet.Gateway) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(witnessedPrefix+g.Name), "=", fmt.Sprint(g.Incarnation))
}

// Witnessed reads what [Store.SetWitnessed] stored for this incarnation.
func (s *Store) Witnessed(ctx context.Context, g fleet.Gateway) (bool, error) {
	_, err := s.txn(ctx, []clientv3.Cmp{isWitnessed(g)})
	if errors.Is(err, ErrConflict) {
		return false, nil
	}
	return err == nil, err
}

// SeemsToServe is [Store.SeenServing] on a sign that anybody can forge. That counts only for a gateway that can give no better one.
func (s *Store) SeemsToServe(ctx context.Context, g fleet.Gateway) error {
	if witnessed, err := s.Witnessed(ctx, g); witnessed || err != nil {
		return err
	}
	return s.putHearsay(ctx, g.Name)
}
