package store

import (
	"cmp"
	"context"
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
	Stamp          Stamp               // of their last change
	MembersChanged bool                // or the stage or the generation
	Holdings       []steering.Holdings // all of them at first, and then mostly just the claims that are new
	Called         []steering.Peer     // by a planner
	Barrier        bool                // somebody waits to hear that this is applied
}

// A Follower is somebody who keeps up with the store.
type Follower struct {
	Log *slog.Logger
	// Prepare, if set, comes before each reading of everything, and says of which generation.
	Prepare func(context.Context) (Generation, error)
	Apply   func(Update)
}

// An update of the members takes time for each gateway. So does the pause after it,
// while changes gather, and then a follower's CPU does not grow with the fleet. At 500 it is 0.1 s.
const membersPause = 200 * time.Microsecond

// FollowMembers gives f the members, and again whenever they change, until ctx ends.
func (s *Store) FollowMembers(ctx context.Context, f Follower) {
	(&follower{Follower: f, Store: s, prefix: membersPrefix, pausePerGateway: membersPause}).run(ctx)
}

// FollowSteering is like FollowMembers, with claims and barriers too.
func (s *Store) FollowSteering(ctx context.Context, buckets uint32, f Follower) {
	(&follower{Follower: f, Store: s, prefix: steeringPrefix, buckets: buckets}).run(ctx)
}

type follower struct {
	Follower
	*Store
	prefix          string
	buckets         uint32
	pausePerGateway time.Duration // after each update

	members      fleet.Members
	membersStamp Stamp
	stage        fleet.Stage
	revision     int64 // up to which it has missed nothing
	changed      int64
	stamp        *mvccpb.KeyValue // the last
	keys         int64            // under prefix
}

func (f *follower) run(ctx context.Context) {
	said := ""
	say := func(err error) error {
		if err != nil && ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			f.Log.Warn("lost track of the store", "error", err)
		}
		return err
	}
	var s *stream
	// The stream comes first. A member that is restored ends its streams, so the watch is of the history that catchUp saw.
	begin := func() (err error) {
		if s, err = f.openStream(ctx); err != nil {
			return err
		} else if err = f.catchUp(ctx); err != nil {
			s.end(nil)
		}
		return err
	}
	for Retry(ctx, func() error { return say(begin()) }) == nil {
		said = ""
		if _ = say(f.watch(s)); !sleep(ctx, retryAfter) {
			return
		}
	}
}

// catchUp reads everything only if it must, or a store that is slow would get far more work.
func (f *follower) catchUp(ctx context.Context) error {
	if same, err := f.sameHistory(ctx); err != nil {
		return err
	} else if same {
		return f.deliver(f.revision, nil)
	}
	f.stamp = nil
	return f.load(ctx)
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
	f.Store, f.members, f.stage, f.changed = f.In(resp.generation), fleet.Members{}, fleet.Whole, 0
	f.membersStamp, f.keys = Stamp{}, int64(len(results(resp, 0)))
	return f.deliver(resp.Header.Revision, results(resp, 0), changes...)
}

func (f *follower) deliverEvents(ctx context.Context, events []*mvccpb.Event) error {
	// A store that is being discarded looks as if every member had left. Only its generation tells.
	if slices.ContainsFunc(events, deletesMember) {
		if _, err := f.txn(ctx, nil); err != nil {
			return err
		}
	}
	kvs := make([]*mvccpb.KeyValue, len(events))
	for i, e := range events {
		if kvs[i] = e.Kv; e.Type == mvccpb.DELETE {
			f.keys--
		} else if e.Kv.Version == 1 {
			f.keys++
		}
	}
	return f.deliver(kvs[len(kvs)-1].ModRevision, kvs)
}

func deletesMember(e *mvccpb.Event) bool {
	return e.Type == mvccpb.DELETE && strings.HasPrefix(string(e.Kv.Key), membersPrefix)
}

func (f *follower) deliver(revision int64, kvs []*mvccpb.KeyValue, changes ...*mvccpb.KeyValue) (err error) {
	has := func(prefix string) bool {
		return slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool { return strings.HasPrefix(string(kv.Key), prefix) })
	}
	if has(stageKey) {
		f.stage = stageIn(kvs)
	}
	u := Update{Generation: f.generation, Revision: revision, Changed: f.changed, Stage: f.stage, Members: f.members, MembersChanged: has(membersPrefix), Barrier: has(barrierKey)}
	for _, kv := range kvs {
		u.Changed = max(u.Changed, kv.ModRevision)
	}
	if u.MembersChanged {
		if u.Members, err = withMembers(f.members, kvs); err != nil {
			return err
		}
		f.Heed(u.Members)
	}
	whole, badBase := holdingsIn(kvs, changes, f.buckets)
	added, badClaims := decodeHoldings(kvs, newClaimsPrefix, f.buckets)
	if err := cmp.Or(badBase, badClaims); err != nil {
		return err
	}
	u.Holdings, u.Called = append(whole, added...), calledIn(kvs)
	f.members, f.revision, f.changed = u.Members, revision, u.Changed
	for _, kv := range kvs {
		if isStamp(kv) && kv.ModRevision == u.Changed {
			f.stamp = kv
		}
		if string(kv.Key) == membersStampKey {
			f.membersStamp = stampOf(kv)
		}
	}
	u.Stamp = f.membersStamp
	f.Apply(u)
	return nil
}
