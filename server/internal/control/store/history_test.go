package store_test

import (
	"context"
	"log/slog"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

// boot returns what a daemon that starts now would remember.
func (e *etcd) boot() store.Memory {
	m := store.Memory{Layout: layout}
	ctx, stop := context.WithCancel(e.ctx)
	defer stop()
	e.FollowMembers(ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(u store.Update) { m.Take(u); stop() }})
	return m
}

// backUp returns a way to put the backup back, unseen by any daemon.
func (e *etcd) backUp() (restore func()) {
	reconnect := func() {
		e.Store = e.connect(storetest.Endpoint)
		e.eventually(func() error { _, err := e.Layout(e.ctx); return err })
	}
	backup := e.t.TempDir()
	e.server.Stop()
	e.check(os.CopyFS(backup, os.DirFS(e.server.Dir)))
	e.server.Start()
	reconnect()
	return func() { e.server.ReplaceDisk(backup); reconnect() }
}

// start is a daemon's start, with its retries.
func (e *etcd) start(m store.Memory) (g store.Generation) {
	e.eventually(func() (err error) { g, err = e.Remind(e.ctx, m, noEpoch); return err })
	return g
}

// passTime takes the store beyond a revision, and perhaps has it forget its history.
func (e *etcd) passTime(revision int64, compact bool) {
	var now store.Revision
	for now.Number <= revision {
		e.eventually(func() (err error) { now, err = e.SetBarrier(e.ctx); return err })
	}
	if compact {
		id, err := pki.Load(e.server.Certs)
		e.check(err)
		member, err := store.Dial(storetest.Endpoint, id, e.server.Dial)
		e.check(err)
		defer member.Close()
		_, err = member.Compact(e.ctx, now.Number)
		e.check(err)
	}
}

func TestABackupFromBeforeALossIsNotBelieved(t *testing.T) {
	e, _, _ := startFleet(t)
	m, restore := e.boot(), e.backUp()
	old := m.Generation
	for range 2 {
		e.wipe()
		e.start(m)
		m = e.boot()
	}
	if restore(); e.start(m) == old {
		t.Error("the backup was taken for a later generation")
	}
}

func TestABackupIsNotBelievedThoughItHasCaughtUpInRevisions(t *testing.T) {
	for name, c := range map[string]struct {
		changes int
		compact bool
	}{"at rest": {0, false}, "changed": {3, false}, "compacted": {0, true}, "changed and compacted": {1, true}} {
		t.Run(name, func(t *testing.T) {
			e, _, _ := startFleet(t)
			restore := e.backUp()
			e.check(e.SetBalancing(e.ctx, true))
			m := e.boot()
			age := func() {
				for range c.changes {
					e.check(e.SetBalancing(e.ctx, false))
				}
				e.passTime(m.Revision, c.compact)
			}
			if age(); e.start(m) != m.Generation {
				t.Fatal("a true memory emptied the store")
			}
			restore()
			if age(); e.start(m) == m.Generation {
				t.Error("the backup was believed")
			}
		})
	}
}

func (e *etcd) bootFront(f fleet.Front) {
	e.check(e.AddFront(e.ctx, f))
	f.ClaimKey[0] = 1
	e.check(e.SetClaimKey(e.ctx, f))
}

func TestNoStaleMemoryUndoesAFrontsRemovalOrItsReturn(t *testing.T) {
	e, _, _ := startFleet(t)
	front := fleet.Front{Name: "front", Addr: peer(9, 0).Addr, Mode: fleet.Serving}
	e.bootFront(front)
	before := e.boot()
	e.removeFront(front.Name)
	removed := e.boot()
	e.bootFront(front)
	back := e.boot()
	for i, c := range []struct {
		memories []store.Memory
		member   bool
	}{
		{[]store.Memory{before, removed}, false}, {[]store.Memory{removed, before}, false},
		{[]store.Memory{back, removed}, true}, {[]store.Memory{before, removed, back}, true}, {[]store.Memory{before, back, removed}, true},
	} {
		e.wipe()
		for _, m := range c.memories {
			e.start(m)
		}
		if _, member := e.members().FrontNamed(front.Name); member != c.member {
			t.Errorf("in order %d, it is a member: %t", i, member)
		}
	}
}
