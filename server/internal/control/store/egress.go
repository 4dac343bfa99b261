package store

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The layout's record never changes. Egress addresses that a fleet gains later are kept with the
// members, one key for each IP family, so every daemon hears of them, and can give them back to a store that lost them.
const egressPrefix = membersPrefix + "egress/"

// AddEgress gives the fleet egress addresses, in those families in which it has none.
func (s *Store) AddEgress(ctx context.Context, egress []netip.Prefix) error {
	_, err := s.txn(ctx, nil, putEgress(egress)...)
	return err
}

func putEgress(egress []netip.Prefix) (ops []clientv3.Op) {
	for _, prefix := range egress {
		key := fmt.Sprint(egressPrefix, prefix.Addr().BitLen())
		ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{unchanged(key, 0)}, []clientv3.Op{clientv3.OpPut(key, prefix.String())}, nil))
	}
	return ops
}

func withEgress(egress []netip.Prefix, kvs ...*mvccpb.KeyValue) ([]netip.Prefix, error) {
	for _, kv := range kvs {
		if len(kv.Value) > 0 {
			prefix, err := netip.ParsePrefix(string(kv.Value))
			if err != nil {
				return nil, err
			}
			egress, _ = steering.JoinEgress(egress, prefix)
		}
	}
	return egress, nil
}

// ErrNewEgress is why a daemon loads its programs again.
var ErrNewEgress = errors.New("the fleet has gained egress addresses")

// TakeEgress adds to the layout what the members say that the fleet has gained, and reports whether that was news.
func (m *Memory) TakeEgress() (gained bool) {
	m.Layout.Egress, gained = steering.JoinEgress(m.Layout.Egress, m.Members.Egress...)
	return gained
}
