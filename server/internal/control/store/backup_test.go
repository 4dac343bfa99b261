package store_test

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func noEpoch() steering.Epoch { return 0 }

func (e *etcd) removeFront(name string) {
	e.t.Helper()
	all, err := e.Fronts(e.ctx)
	e.check(err)
	e.check(all.Remove(e.ctx, name))
}

// It would shut its gate to every front, and have nothing left to put back.
func TestAFollowerKeepsItsMembersWhenAnotherDiscardsABackup(t *testing.T) {
	e, _, _ := startFleet(t)
	e.addFronts("front1")
	newer, next := e.memory(), e.follow()
	next(func(store.Update) bool { return true })
	barrier, err := e.SetBarrier(e.ctx) // a watch that has yet to catch up would get the loss and its repair as one
	e.check(err)
	first := next(func(u store.Update) bool { return u.Revision >= barrier.Number })
	newer.Revision = first.Revision + 1000
	_, err = e.Remind(e.ctx, newer, noEpoch)
	e.expect(err, store.ErrLost)
	e.remind(newer, 5)
	next(func(u store.Update) bool {
		if len(u.Members.Fronts) == 0 {
			t.Fatalf("it was told that the fleet has no fronts, and %d gateways", len(u.Members.Gateways))
		} else if u.Generation == first.Generation && u.MembersChanged {
			t.Fatalf("it took revision %d for part of the generation that was discarded", u.Revision)
		}
		return u.Generation != first.Generation
	})
}

// Fronts and gateways leave and come back, while daemons remind the store of every state that it has been in.
func TestNoTrueMemoryEmptiesTheStore(t *testing.T) {
	e, _, gw2 := startFleet(t)
	generation := e.memory().Generation
	var latest atomic.Pointer[store.Memory]
	var memories []store.Memory
	var reminding sync.WaitGroup
	go e.FollowMembers(e.ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(u store.Update) {
		latest.Store(&store.Memory{Generation: u.Generation, Revision: u.Revision, Layout: layout, Members: u.Members})
	}})
	remind := func(m store.Memory) {
		if g, err := e.Remind(e.ctx, m, noEpoch); g != generation || err != nil {
			t.Errorf("the memory of revision %d: %v", m.Revision, err)
		}
	}
	for i := range uint64(100) {
		front := fleet.Front{Name: []string{"a", "b"}[rand.N(2)], Mode: fleet.Serving}
		front.Addr, front.ClaimKey[0] = peer(int(front.Name[0]), 0).Addr, byte(rand.N(3))
		switch rand.N(4) {
		case 0:
			e.removeFront(front.Name)
		case 1:
			e.remove(gw2)
			gw2 = e.join(joinRequest(2, 8+i))
		default:
			e.check(e.AddFront(e.ctx, fleet.Front{Name: front.Name, Addr: front.Addr, Mode: front.Mode}))
			e.check(e.SetClaimKey(e.ctx, front))
		}
		if m := latest.Load(); m != nil {
			memories = append(memories, *m)
			reminding.Go(func() { remind(*m) })
		}
	}
	reminding.Wait()
	for _, m := range memories {
		remind(m)
		m.Revision = 0 // as 0.1.0 left it
		remind(m)
	}
}

func TestAMemoryShowsABackupThatLacksAFrontThoughItHasBeenWrittenTo(t *testing.T) {
	e, _, _ := startFleet(t)
	backup := t.TempDir()
	e.server.Stop()
	e.check(os.CopyFS(backup, os.DirFS(e.server.Dir)))
	e.server.Start()
	front := fleet.Front{Name: "newer", Addr: peer(9, 0).Addr, Mode: fleet.Serving}
	e.eventually(func() error { return e.AddFront(e.ctx, front) })
	m := e.memory()
	last, err := e.SetBarrier(e.ctx)
	e.check(err)
	m.Revision = last.Number

	e.server.ReplaceDisk(backup)
	e.Store = e.connect("127.0.0.1") // the old one would notice the backup itself
	for now := (store.Revision{}); now.Number <= last.Number; {
		e.eventually(func() (err error) { now, err = e.SetBarrier(e.ctx); return err })
	}
	e.eventually(func() error { _, err := e.Remind(e.ctx, m, noEpoch); return err })
	if _, known := e.members().FrontNamed(front.Name); !known {
		t.Error("the store lacks the front, so the gates will drop its packets")
	}
}
