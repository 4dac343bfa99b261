package store

import (
	"context"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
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

// Sighted stores an agent's word that a gateway lives just now, which starts its grace period again.
// It has no lease, so a front that could not read it at the time still does.
func (s *Store) Sighted(ctx context.Context, gateway, by string) error {
	_, err := s.txn(ctx, nil, clientv3.OpPut(sightingsOf(gateway)+by, ""))
	return err
}

func sightingsOf(gateway string) string { return sightingsPrefix + gateway + "/" }

func getSightings(gateways []fleet.Gateway) (reads []clientv3.Op) {
	for _, g := range gateways {
		if g.Unheard != 0 {
			reads = append(reads, getPrefix(sightingsOf(g.Name)))
		}
	}
	if len(reads) > maxOps/2 {
		return []clientv3.Op{getPrefix(sightingsPrefix)}
	}
	return reads
}

func sightingsIn(kvs []*mvccpb.KeyValue) (all []failover.Sighting) {
	for i, name := range names(kvs, sightingsPrefix) {
		of, by, _ := strings.Cut(name, "/")
		all = append(all, failover.Sighting{Of: of, By: by, Revision: kvs[i].ModRevision})
	}
	return all
}
