package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A drained source is about to be powered off, and could not give its commits back to a store that
// had lost them. So it leaves them among the members, which every daemon remembers. A commit is
// true for ever, so one that a stale memory brings back is only deleted again.

func commitKey(c steering.Commit) string {
	return fmt.Sprintf("%s%s/%x", commitsPrefix, ownerPath(c.Target), c.ID)
}

func putCommits(commits []steering.Commit) (ops []clientv3.Op) {
	for _, c := range commits {
		ops = append(ops, putJSON(commitKey(c), c))
	}
	return ops
}

// withCommit applies kv. An empty value is a deletion.
func withCommit(commits []steering.Commit, kv *mvccpb.KeyValue) ([]steering.Commit, error) {
	commits = slices.DeleteFunc(commits, func(c steering.Commit) bool { return commitKey(c) == string(kv.Key) })
	if len(kv.Value) == 0 {
		return commits, nil
	}
	var c steering.Commit
	err := json.Unmarshal(kv.Value, &c)
	return append(commits, c), err
}

// leaveCommits returns the store in the generation that has them.
func (s *Store) leaveCommits(ctx context.Context, commits []steering.Commit) (*Store, error) {
	if len(commits) == 0 {
		return s, nil
	}
	resp, err := s.txn(ctx, nil)
	if err != nil {
		return nil, err
	}
	s = s.In(resp.generation)
	return s, s.inBatches(ctx, putCommits(commits))
}

// DropCommits deletes commits that their targets have read, or never will.
func (s *Store) DropCommits(ctx context.Context, commits []steering.Commit) error {
	var ops []clientv3.Op
	for _, c := range commits {
		ops = append(ops, clientv3.OpDelete(commitKey(c)))
	}
	return s.inBatches(ctx, ops)
}
