package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// SetBalancing switches automatic balancing for the whole fleet. The switch is
// kept among the members, which every agent follows in any case.
func (s *Store) SetBalancing(ctx context.Context, on bool) error {
	op := clientv3.OpDelete(balancingKey)
	if on {
		op = clientv3.OpPut(balancingKey, "on")
	}
	_, err := s.txn(ctx, nil, op)
	return err
}

// rememberedOn is the switch as a memory has put it back. Any other memory may take that back, but not an operator's word.
const rememberedOn = "remembered"

func dropRememberedBalancing() clientv3.Op {
	remembered := clientv3.Compare(clientv3.Value(balancingKey), "=", rememberedOn)
	return clientv3.OpTxn([]clientv3.Cmp{remembered, atStage(fleet.Restoring)}, []clientv3.Op{clientv3.OpDelete(balancingKey)}, nil)
}
