package front

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
)

type idlePath struct{}

func (idlePath) Counters() (map[string]uint64, error)       { return map[string]uint64{}, nil }
func (idlePath) SetAnnouncement(routing.Announcement) error { return nil }

func (idlePath) Abstain(bool) error { return nil }

type abstainingPath struct {
	idlePath
	abstains bool
}

func (p *abstainingPath) Abstain(abstain bool) error { p.abstains = abstain; return nil }

func TestAFrontThatIsDrainedWithoutTheStoreKeepsNoLeaseAlive(t *testing.T) {
	path := &abstainingPath{}
	a := &announcer{
		name: "front1", path: path, table: newTable(routes{}, nil, func(store.Revision) {}, quietMeter()), log: slog.New(slog.DiscardHandler),
		setLinks: func(routing.Announcement) error { return nil }, announced: routing.Preferred, view: func() routing.View { return routing.View{} },
	}
	hear := func(revision int64, mode fleet.Mode) {
		a.table.receive(store.Update{Generation: "g", Revision: revision, Members: fleet.Members{Fronts: []fleet.Front{{Name: a.name, Mode: mode}}}})
	}
	step := func(want routing.Announcement, abstains bool) {
		t.Helper()
		for range 2 * routing.Quiet / reviewEvery {
			a.idleSince = time.Time{}
			if _ = a.set(a.review()); a.announced == want {
				break
			}
		}
		if a.review(); a.announced != want || path.abstains != abstains {
			t.Fatalf("it is %v, and abstains: %t", a.announced, path.abstains)
		}
	}
	hear(1, fleet.Serving)
	a.leave(store.Revision{Generation: "g", Number: 2})
	step(routing.Leaving, false)
	step(routing.Withdrawn, true)
	hear(2, fleet.Draining) // and no more, though the store has it as drained
	step(routing.Withdrawn, true)
	hear(4, fleet.Serving)
	step(routing.Withdrawn, false)
}

func TestNobodyWaitsForTheKernelsLockOnLinks(t *testing.T) {
	stuck, done := make(chan struct{}), make(chan struct{})
	a := &announcer{
		path: idlePath{}, table: newTable(routes{}, nil, func(store.Revision) {}, quietMeter()), log: slog.New(slog.DiscardHandler),
		setLinks: func(routing.Announcement) error { stuck <- struct{}{}; <-t.Context().Done(); return nil },
	}
	go a.run(t.Context())
	<-stuck
	go func() { a.setWelcome(true); a.state(); close(done) }()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("the round of heartbeats is held up")
	}
}

// The router may still have its link address for the VIPs, though no client is speaking.
func TestOneOfTwoMastersIsNotIdleUntilTheOtherHasToldTheRouter(t *testing.T) {
	for _, master := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a := &announcer{
				path: idlePath{}, table: newTable(routes{}, nil, func(store.Revision) {}, quietMeter()), log: slog.New(slog.DiscardHandler),
				setLinks: func(routing.Announcement) error { return nil }, probe: func() {}, holdsVIP: func() bool { return master },
				announced: routing.Preferred, view: func() routing.View { return routing.View{} },
			}
			a.otherMaster.Store(true)
			a.leave(store.Revision{Generation: "g", Number: 2})
			go a.run(t.Context())
			drained := func() bool { s := a.state(); return s.Announced == routing.Withdrawn && s.Idle >= routing.Quiet }
			if time.Sleep(5 * time.Second); drained() == master {
				t.Errorf("master: %t, and after 5 s it is %+v", master, a.state())
			}
			if time.Sleep(5 * time.Second); !drained() {
				t.Errorf("master: %t, and after 10 s it is %+v", master, a.state())
			}
		})
	}
}
