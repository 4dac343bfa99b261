package store

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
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

// LeaveWitnessed is for an agent that stops. Its gate goes on challenging, but the next agent may be of 0.1.0, whose gate does not.
// So if its word was yes, that now lasts until the gateway's holdings are next written, as they are by every agent that starts.
func (s *Store) LeaveWitnessed(ctx context.Context, g fleet.Gateway) error {
	leave := clientv3.OpPut(witnessedPrefix+g.Name, leftWord(g))
	_, err := s.txn(ctx, nil, clientv3.OpTxn([]clientv3.Cmp{isWitnessed(g)}, []clientv3.Op{leave}, nil))
	return err
}

func leftWord(g fleet.Gateway) string { return fmt.Sprint(g.Incarnation, ", until its next agent") }

// Witnessed reads what [Store.SetWitnessed] stored for this incarnation.
func (s *Store) Witnessed(ctx context.Context, g fleet.Gateway) (bool, error) {
	resp, err := s.txn(ctx, nil, clientv3.OpGet(witnessedPrefix+g.Name),
		clientv3.OpGet(baseKey(g.Peer), clientv3.WithKeysOnly()), getPrefix(changesOf(g.Peer), clientv3.WithKeysOnly()))
	if err != nil || len(results(resp, 0)) == 0 {
		return false, err
	}
	word := results(resp, 0)[0]
	isLater := func(kv *mvccpb.KeyValue) bool { return kv.ModRevision > word.ModRevision }
	if string(word.Value) == leftWord(g) {
		return !slices.ContainsFunc(slices.Concat(results(resp, 1), results(resp, 2)), isLater), nil
	}
	return string(word.Value) == fmt.Sprint(g.Incarnation), nil
}

// SeemsToServe is [Store.SeenServing] on a sign that anybody can forge. That counts only for a gateway that can give no better one.
func (s *Store) SeemsToServe(ctx context.Context, g fleet.Gateway) error {
	if witnessed, err := s.Witnessed(ctx, g); witnessed || err != nil {
		return err
	}
	return s.putHearsay(ctx, g.Name)
}
