package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A mirror keeps what its last read found under each prefix, so that the next asks only for the keys written since.
// It costs the store no more bytes than a watch would. Unlike one it is never behind, and so may judge a death.
type mirror struct {
	store    *Store
	at       Revision
	prefixes map[string][]*mvccpb.KeyValue // in order
}

var errStaleMirror = errors.New("a key has been deleted since the last read")

// read answers as if it had read everything.
func (m *mirror) read(ctx context.Context, reads []clientv3.Op) (answer, error) {
	resp, err := m.readChanges(ctx, reads)
	if errors.Is(err, errStaleMirror) {
		m.prefixes = nil
		return m.readChanges(ctx, reads)
	}
	return resp, err
}

func (m *mirror) readChanges(ctx context.Context, reads []clientv3.Op) (answer, error) {
	reads = slices.Clone(reads)
	for i, op := range reads {
		if prefix := string(op.KeyBytes()); len(op.RangeBytes()) > 0 && len(m.prefixes[prefix]) > 0 {
			reads[i] = getPrefix(prefix, clientv3.WithMinModRev(m.at.Number+1))
		}
	}
	resp, err := m.store.txn(ctx, nil, reads...)
	if err != nil {
		return resp, err
	} else if m.prefixes != nil && resp.generation != m.at.Generation {
		return resp, errStaleMirror
	}
	prefixes := map[string][]*mvccpb.KeyValue{}
	for i, op := range reads {
		if len(op.RangeBytes()) == 0 {
			continue
		}
		prefix, found := string(op.KeyBytes()), resp.Responses[i].GetResponseRange()
		all := slices.Concat(found.Kvs, m.prefixes[prefix])
		slices.SortStableFunc(all, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
		found.Kvs = slices.CompactFunc(all, func(a, b *mvccpb.KeyValue) bool { return bytes.Equal(a.Key, b.Key) })
		if prefixes[prefix] = found.Kvs; int64(len(found.Kvs)) != found.Count { // which is of all the keys, changed or not
			return resp, errStaleMirror
		}
	}
	m.at, m.prefixes = resp.revision(), prefixes
	return resp, nil
}
