package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A follower sees a change, and is then cut off while the store restarts and changes again.
func TestAFollowerReadsEverythingAgainOnlyIfItsHistoryIsGone(t *testing.T) {
	type change func(*etcd)
	mode := func(m fleet.Mode) change {
		return func(e *etcd) { e.check(e.setMode(e.join(joinRequest(1, 7)), m)) }
	}
	claim := func(gateway int) change {
		return func(e *etcd) {
			r := e.join(joinRequest(gateway, 7))
			e.check(e.publish(r, steering.Holdings{Owner: r.Gateway.Peer, Claims: []steering.Claim{{Epoch: 9}}}))
		}
	}
	barrier := func(e *etcd) { _, err := e.SetBarrier(e.ctx); e.check(err) }
	// Both histories end with the same writes, at the same revisions.
	andTheSameEnd := func(c change) change {
		return func(e *etcd) { c(e); e.removeFront("third"); e.check(e.SetBalancing(e.ctx, true)); barrier(e) }
	}
	for name, c := range map[string]struct {
		seen, missed    change
		backup, reloads bool
	}{
		"a restart":                                    {seen: claim(1), missed: mode(fleet.Draining)},
		"a restart after a removal":                    {seen: func(e *etcd) { e.removeFront("front1") }, missed: claim(2)},
		"a compaction":                                 {seen: claim(1), missed: (*etcd).compact, reloads: true},
		"a backup, with another mode":                  {seen: mode(fleet.Draining), missed: mode(fleet.Drained), backup: true, reloads: true},
		"a backup, with another's claim":               {seen: claim(1), missed: claim(2), backup: true, reloads: true},
		"a backup, from before a removal":              {seen: func(e *etcd) { e.removeFront("front1") }, missed: (*etcd).writeElsewhere, backup: true, reloads: true},
		"a backup, with another removal":               {seen: func(e *etcd) { e.removeFront("front1") }, missed: func(e *etcd) { e.removeFront("second") }, backup: true, reloads: true},
		"a backup, from before a claim":                {seen: claim(1), missed: (*etcd).writeElsewhere, backup: true, reloads: true},
		"a backup, with another mode in the middle":    {seen: andTheSameEnd(mode(fleet.Draining)), missed: andTheSameEnd(mode(fleet.Drained)), backup: true, reloads: true},
		"a backup, with another's claim in the middle": {seen: andTheSameEnd(claim(1)), missed: andTheSameEnd(claim(2)), backup: true, reloads: true},
	} {
		t.Run(name, func(t *testing.T) {
			e, _, _ := startFleet(t)
			e.addFronts("front1", "second", "third")
			barrier(e)
			disk := t.TempDir()
			e.server.Stop()
			e.check(os.CopyFS(disk, os.DirFS(e.server.Dir)))
			e.server.Start()
			e.reconnect()

			f := e.followThroughCuts()
			f.await(func(store.Update) bool { return true })
			c.seen(e)
			now, err := e.Fronts(e.ctx)
			e.check(err)
			f.await(func(u store.Update) bool { return u.Changed >= now.Revision.Number })
			f.cut.Store(true)
			before := f.loads.Load()
			if !c.backup {
				disk = e.server.Dir
			}
			e.server.ReplaceDisk(disk)
			e.reconnect()
			c.missed(e)
			last, err := e.SetBarrier(e.ctx)
			e.check(err)

			e.eventually(func() error {
				if !f.lost.Load() {
					return errors.New("the follower has not missed the store")
				}
				return nil
			})
			f.cut.Store(false)
			u := f.await(func(u store.Update) bool { return u.Revision >= last.Number })
			if reloaded := f.loads.Load() > before; reloaded != c.reloads || fmt.Sprint(u.Members) != fmt.Sprint(e.members()) {
				t.Errorf("it read everything again: %v. It has %+v, and the store %+v", reloaded, u.Members, e.members())
			}
		})
	}
}

// reconnect forgets the revisions that e has seen, by which it would notice a backup first.
func (e *etcd) reconnect() {
	e.Store = e.connect("127.0.0.1")
	e.eventually(func() error { _, err := e.Layout(e.ctx); return err })
}

func (e *etcd) writeElsewhere() {
	for range 3 {
		e.check(e.ReportProgress(e.ctx, "front1", store.Progress{Reached: store.Revision{}}))
	}
}

func (e *etcd) compact() {
	e.writeElsewhere()
	last, err := e.SetBarrier(e.ctx)
	e.check(err)
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	client, err := store.Dial("127.0.0.1", id, e.server.Dial)
	e.check(err)
	defer client.Close()
	_, err = client.Compact(e.ctx, last.Number)
	e.check(err)
}

type cutFollower struct {
	*etcd
	cut     atomic.Bool // it can make no new connection
	lost    atomic.Bool // it has warned since its last update
	loads   atomic.Int32
	updates chan store.Update
}

func (e *etcd) followThroughCuts() *cutFollower {
	f := &cutFollower{etcd: e, updates: make(chan store.Update, 100)}
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	s, err := store.Connect([]string{"127.0.0.1"}, id, func(ctx context.Context, addr string) (net.Conn, error) {
		if f.cut.Load() {
			return nil, errors.New("no route")
		}
		return e.server.Dial(ctx, addr)
	})
	e.check(err)
	e.t.Cleanup(func() { s.Close() })
	go s.FollowSteering(e.ctx, buckets, store.Follower{
		Log:     slog.New(slog.NewTextHandler(f, nil)),
		Prepare: func(context.Context) (store.Generation, error) { f.loads.Add(1); return "", nil },
		Apply:   func(u store.Update) { f.lost.Store(false); f.updates <- u },
	})
	return f
}

func (f *cutFollower) Write(warning []byte) (int, error) {
	f.lost.Store(true)
	return len(warning), nil
}

func (f *cutFollower) await(wanted func(store.Update) bool) store.Update {
	f.t.Helper()
	for {
		select {
		case u := <-f.updates:
			if wanted(u) {
				return u
			}
		case <-f.ctx.Done():
			f.t.Fatal("the update never came")
		}
	}
}
