package store

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// SetWitnessed stores whether a gateway's clients can prove to a successor that it is serving.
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
	resp, err := s.txn(ctx, nil, clientv3.OpGet(witnessedPrefix+g.Name))
	if err != nil || len(results(resp, 0)) == 0 {
		return false, err
	}
	return string(results(resp, 0)[0].Value) == fmt.Sprint(g.Incarnation), nil
}

// SawSign stores for a while what a successor has seen of g. Mere progress counts only for a gateway that can give no better sign.
func (s *Store) SawSign(ctx context.Context, g fleet.Gateway, sign failover.Sign) error {
	key := hearsayPrefix + g.Name
	switch sign {
	case failover.Proof:
		key = presentPrefix + g.Name
	case failover.Progress:
		if witnessed, err := s.Witnessed(ctx, g); witnessed || err != nil {
			return err
		}
	}
	return s.request(ctx, func(ctx context.Context, member *clientv3.Client) error {
		granted, err := member.Grant(ctx, int64(servingTTL.Seconds()))
		if err == nil {
			_, err = member.Put(ctx, key, "", clientv3.WithLease(granted.ID))
		}
		return err
	})
}
