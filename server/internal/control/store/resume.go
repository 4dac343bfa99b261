package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A backup that is restored, and then written to, uses the same revisions for another history. So each
// write that anybody follows comes with a random stamp. A store that has a stamp has all that came before it.

// stamped adds the stamp to a transaction, if it needs one.
func stamped(ops []clientv3.Op) []clientv3.Op {
	switch {
	case writesUnder(membersPrefix, ops):
		return append(ops, clientv3.OpPut(membersStampKey, rand.Text()))
	case writesUnder(steeringPrefix, ops):
		return append(ops, clientv3.OpPut(steeringStampKey, rand.Text()))
	}
	return ops
}

func writesUnder(prefix string, ops []clientv3.Op) bool {
	return slices.ContainsFunc(ops, func(op clientv3.Op) bool {
		if _, then, otherwise := op.Txn(); op.IsTxn() {
			return writesUnder(prefix, then) || writesUnder(prefix, otherwise)
		}
		return !op.IsGet() && bytes.HasPrefix(op.KeyBytes(), []byte(prefix))
	})
}

func isStamp(kv *mvccpb.KeyValue) bool {
	return string(kv.Key) == membersStampKey || string(kv.Key) == steeringStampKey
}

// sameHistory reports whether the store, as it was at f.revision, is what f has seen, so that a watch may go on from there.
func (f *follower) sameHistory(ctx context.Context) (bool, error) {
	if f.stampKey == "" || f.stamp.Revision != f.changed {
		return false, nil
	}
	then := clientv3.WithRev(f.revision)
	resp, err := f.txn(ctx, nil, clientv3.OpGet(f.stampKey, then), getPrefix(f.prefix, then, clientv3.WithCountOnly()))
	switch {
	case errors.Is(err, rpctypes.ErrCompacted), errors.Is(err, rpctypes.ErrFutureRev), errors.Is(err, ErrLost), errors.Is(err, ErrNoFleet):
		return false, nil
	case err != nil:
		return false, err
	}
	stamps, keys := results(resp, 0), resp.Responses[1].GetResponseRange()
	return len(stamps) == 1 && string(stamps[0].Value) == f.stamp.Text && keys.Count == f.keys, nil
}
