package store

import (
	"context"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A listing is all that is under members/ at one revision. A connection keeps the last that it has read or
// followed, so it is sent the whole list once, and after that only what has changed. Nobody may change one.
type listing struct {
	at      Revision
	stamp   Stamp
	changed int64 // the revision of its last change
	keys    int64
	stage   fleet.Stage
	members fleet.Members
	called  []steering.Peer // last
}

func isMember(kv *mvccpb.KeyValue) bool { return strings.HasPrefix(string(kv.Key), membersPrefix) }

// with returns l at a later revision. kvs are the events since, or the keys that were written, and may have others among them.
func (l listing) with(at Revision, kvs []*mvccpb.KeyValue) (_ listing, err error) {
	before := l.at.Number
	if l.at = at; !slices.ContainsFunc(kvs, isMember) {
		return l, nil
	}
	created := map[string]bool{}
	for _, kv := range kvs {
		if !isMember(kv) {
			continue
		}
		key := string(kv.Key)
		if l.changed = max(l.changed, kv.ModRevision); kv.Version == 0 {
			l.keys, created[key] = l.keys-1, false
		} else if kv.CreateRevision > before && !created[key] {
			l.keys, created[key] = l.keys+1, true
		}
		switch key {
		case membersStampKey:
			l.stamp = stampOf(kv)
		case stageKey:
			l.stage = fleet.Stage(kv.Value)
		case calledKey:
			l.called = calledIn([]*mvccpb.KeyValue{kv})
		}
	}
	l.members, err = withMembers(l.members, kvs)
	return l, err
}

// list is as fresh as a read of all the members, and makes the other reads at the same revision.
func (s *Store) list(ctx context.Context, reads ...clientv3.Op) (listing, answer, error) {
	l, resp, err := s.listChanges(ctx, reads)
	if errors.Is(err, errStaleListing) {
		if resp, err = s.txn(ctx, nil, append(slices.Clip(reads), getPrefix(membersPrefix))...); err == nil {
			l, err = listing{}.with(resp.revision(), results(resp, len(reads)))
		}
	}
	if err != nil {
		return listing{}, resp, err
	}
	s.listed.Store(&l)
	s.Heed(l.members)
	return l, resp, nil
}

var errStaleListing = errors.New("the last listing is of no use")

// listChanges goes by the stamp, which proves that the store has the listing's history, and by the count of keys, which shows a deletion.
func (s *Store) listChanges(ctx context.Context, reads []clientv3.Op) (listing, answer, error) {
	last := s.listed.Load()
	if last == nil || last.stamp == (Stamp{}) || s.logged { // a read that must not be stale relies on no earlier one
		return listing{}, answer{}, errStaleListing
	}
	// Two requests, since etcd would send a nested transaction through every member's log.
	same := []clientv3.Cmp{clientv3.Compare(clientv3.Value(membersStampKey), "=", last.stamp.Text)}
	resp, err := s.txn(ctx, same, append(slices.Clip(reads), clientv3.OpGet(membersStampKey), getPrefix(membersPrefix, clientv3.WithCountOnly()))...)
	if errors.Is(err, ErrConflict) {
		then, since := clientv3.WithRev(last.at.Number), clientv3.WithMinModRev(last.at.Number+1)
		resp, err = s.txn(ctx, nil, append(slices.Clip(reads), clientv3.OpGet(membersStampKey, then), getPrefix(membersPrefix, since))...)
	}
	if errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev) {
		return listing{}, resp, errStaleListing
	} else if err != nil {
		return listing{}, resp, err
	}
	stamps, changes := results(resp, len(reads)), resp.Responses[len(reads)+1].GetResponseRange()
	if resp.generation != last.at.Generation || len(stamps) == 0 || stampOf(stamps[0]) != last.stamp {
		return listing{}, resp, errStaleListing
	}
	l, err := last.with(resp.revision(), changes.Kvs)
	if err == nil && l.keys != changes.Count {
		err = errStaleListing
	}
	return l, resp, err
}
