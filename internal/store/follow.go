package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/steering"
)

// An Update brings a follower up to Revision.
type Update struct {
	Revision       int64
	Changed        int64 // the revision of its last change, which may be long before
	Members        fleet.Members
	MembersChanged bool
	Holdings       []steering.Holdings // those that changed
	Barrier        bool                // somebody waits to hear that this is applied
}

// FollowMembers calls apply with the members, and again whenever they change,
// until ctx ends.
func (s *Store) FollowMembers(ctx context.Context, log *slog.Logger, apply func(Update)) {
	(&follower{Store: s, prefix: membersPrefix, apply: apply}).run(ctx, log)
}

// FollowSteering is like FollowMembers, with holdings and barriers too.
func (s *Store) FollowSteering(ctx context.Context, log *slog.Logger, buckets uint32, apply func(Update)) {
	(&follower{Store: s, prefix: steeringPrefix, buckets: buckets, apply: apply}).run(ctx, log)
}

type follower struct {
	*Store
	prefix  string
	buckets uint32
	apply   func(Update)

	members  fleet.Members
	revision int64
}

func (f *follower) run(ctx context.Context, log *slog.Logger) {
	for ctx.Err() == nil {
		if Retry(ctx, func() error { return f.load(ctx) }) != nil {
			return
		}
		if err := f.watch(ctx); ctx.Err() == nil {
			log.Warn("lost track of the store", "error", err)
		}
	}
}

func (f *follower) load(ctx context.Context) error {
	resp, err := f.txn(ctx, nil, getPrefix(f.prefix))
	if err != nil {
		return err
	}
	f.members = fleet.Members{}
	return f.deliver(resp.Header.Revision, results(resp, 0))
}

// watch asks for a sign of life every second, because a store that is paused
// or cut off looks just like a fleet at rest.
func (f *follower) watch(ctx context.Context) error {
	watcher := clientv3.NewWatcher(f.client)
	defer watcher.Close()
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	silence := time.AfterFunc(time.Second+requestTimeout, func() { cancel(errors.New("it has gone silent")) })
	defer silence.Stop()

	changes := watcher.Watch(ctx, f.prefix, clientv3.WithPrefix(), clientv3.WithRev(f.revision+1))
	ask := time.NewTicker(time.Second)
	defer ask.Stop()
	for {
		select {
		case <-ask.C:
			if err := watcher.RequestProgress(ctx); err != nil {
				return err
			}
		case resp, ok := <-changes:
			if !ok || resp.Err() != nil {
				return errors.Join(resp.Err(), context.Cause(ctx))
			}
			silence.Reset(time.Second + requestTimeout)
			if err := f.deliverEvents(resp.Events); err != nil {
				return err
			}
		}
	}
}

func (f *follower) deliverEvents(events []*clientv3.Event) error {
	if len(events) == 0 {
		return nil
	}
	kvs := make([]*mvccpb.KeyValue, len(events))
	for i, e := range events {
		kvs[i] = e.Kv
	}
	return f.deliver(kvs[len(kvs)-1].ModRevision, kvs)
}

func (f *follower) deliver(revision int64, kvs []*mvccpb.KeyValue) (err error) {
	has := func(prefix string) bool {
		return slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool { return strings.HasPrefix(string(kv.Key), prefix) })
	}
	u := Update{Revision: revision, Members: f.members, MembersChanged: has(membersPrefix), Barrier: has(barrierKey)}
	for _, kv := range kvs {
		u.Changed = max(u.Changed, kv.ModRevision)
	}
	if u.MembersChanged {
		if u.Members, err = withMembers(f.members, kvs); err != nil {
			return err
		}
	}
	if u.Holdings, err = holdingsIn(kvs, f.buckets); err != nil {
		return err
	}
	f.members, f.revision = u.Members, revision
	f.apply(u)
	return nil
}
