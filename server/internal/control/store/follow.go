package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An Update brings a follower up to Revision.
type Update struct {
	Generation     Generation
	Revision       int64
	Stage          fleet.Stage
	Changed        int64 // the revision of its last change, which may be long before
	Members        fleet.Members
	MembersChanged bool                // or the stage or the generation
	Holdings       []steering.Holdings // all of them at first, and then mostly just the claims that are new
	Barrier        bool                // somebody waits to hear that this is applied
}

// A Follower is somebody who keeps up with the store.
type Follower struct {
	Log *slog.Logger
	// Prepare, if set, comes before each reading of everything, and says of which generation.
	Prepare func(context.Context) (Generation, error)
	Apply   func(Update)
}

// FollowMembers gives f the members, and again whenever they change, until ctx ends.
func (s *Store) FollowMembers(ctx context.Context, f Follower) {
	(&follower{Follower: f, Store: s, prefix: membersPrefix}).run(ctx)
}

// FollowSteering is like FollowMembers, with claims and barriers too.
func (s *Store) FollowSteering(ctx context.Context, buckets uint32, f Follower) {
	(&follower{Follower: f, Store: s, prefix: steeringPrefix, buckets: buckets}).run(ctx)
}

type follower struct {
	Follower
	*Store
	prefix  string
	buckets uint32

	members  fleet.Members
	stage    fleet.Stage
	revision int64
}

func (f *follower) run(ctx context.Context) {
	said := ""
	_ = Retry(ctx, func() error {
		err := f.load(ctx)
		if err == nil {
			said, err = "", f.watch(ctx)
		}
		if ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			f.Log.Warn("lost track of the store", "error", err)
		}
		return err
	})
}

func (f *follower) load(ctx context.Context) (err error) {
	var g Generation
	if f.Prepare != nil {
		if g, err = f.Prepare(ctx); err != nil {
			return err
		}
	}
	reads := []clientv3.Op{getPrefix(f.prefix)}
	if f.prefix == steeringPrefix {
		reads = append(reads, getPrefix(changesPrefix))
	}
	resp, err := f.In(g).txn(ctx, nil, reads...)
	if err != nil {
		return err
	}
	var changes []*mvccpb.KeyValue
	if len(reads) > 1 {
		changes = results(resp, 1)
	}
	f.Store, f.members, f.stage = f.In(resp.generation), fleet.Members{}, fleet.Whole
	return f.deliver(resp.Header.Revision, results(resp, 0), changes...)
}

// watch asks for a sign of life every second, because a store that is paused
// or cut off looks just like a fleet at rest. So does one that has lost
// everything, where the watch would wait for a revision far in the future.
func (f *follower) watch(ctx context.Context) error {
	member, err := f.member(ctx)
	if err != nil {
		return err
	}
	watcher := clientv3.NewWatcher(member)
	defer watcher.Close()
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	defer cancel(nil)
	silence := time.AfterFunc(time.Second+requestTimeout, func() {
		f.trusted.CompareAndSwap(member, nil)
		cancel(errors.New("it has gone silent"))
	})
	defer silence.Stop()
	pinned, loaded := f.Store, f.revision
	go func() {
		cancel(pinned.awaitFailure(ctx, func(revision int64) {
			// etcd gives no sign of life until it has reached the watch's first revision. Another member's answer is none.
			if revision == loaded && pinned.trusted.Load() == member && silence.Stop() {
				silence.Reset(time.Second + requestTimeout)
			}
		}))
	}()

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
				return cmp.Or(context.Cause(ctx), resp.Err(), errors.New("it ended the watch"))
			}
			silence.Reset(time.Second + requestTimeout)
			if err := f.deliverEvents(ctx, resp.Events); err != nil {
				return err
			}
		}
	}
}

// awaitFailure returns the first error of a read that it makes every second. It gives saw the revision of each.
func (s *Store) awaitFailure(ctx context.Context, saw func(int64)) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
			resp, err := s.txn(ctx, nil)
			if err != nil {
				return err
			}
			saw(resp.Header.Revision)
		}
	}
}

func (f *follower) deliverEvents(ctx context.Context, events []*clientv3.Event) error {
	if len(events) == 0 {
		return nil
	}
	// A store that is being discarded looks as if every member had left. Only its generation tells.
	if slices.ContainsFunc(events, deletesMember) {
		if _, err := f.txn(ctx, nil); err != nil {
			return err
		}
	}
	kvs := make([]*mvccpb.KeyValue, len(events))
	for i, e := range events {
		kvs[i] = e.Kv
	}
	return f.deliver(kvs[len(kvs)-1].ModRevision, kvs)
}

func deletesMember(e *clientv3.Event) bool {
	return e.Type == mvccpb.DELETE && strings.HasPrefix(string(e.Kv.Key), membersPrefix)
}

func (f *follower) deliver(revision int64, kvs []*mvccpb.KeyValue, changes ...*mvccpb.KeyValue) (err error) {
	has := func(prefix string) bool {
		return slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool { return strings.HasPrefix(string(kv.Key), prefix) })
	}
	if has(stageKey) {
		f.stage = stageIn(kvs)
	}
	u := Update{Generation: f.generation, Revision: revision, Stage: f.stage, Members: f.members, MembersChanged: has(membersPrefix), Barrier: has(barrierKey)}
	for _, kv := range kvs {
		u.Changed = max(u.Changed, kv.ModRevision)
	}
	if u.MembersChanged {
		if u.Members, err = withMembers(f.members, kvs); err != nil {
			return err
		}
	}
	whole, badBase := holdingsIn(kvs, changes, f.buckets)
	added, badClaims := decodeHoldings(kvs, newClaimsPrefix, f.buckets)
	if err := cmp.Or(badBase, badClaims); err != nil {
		return err
	}
	u.Holdings = append(whole, added...)
	f.members, f.revision = u.Members, revision
	f.Apply(u)
	return nil
}
