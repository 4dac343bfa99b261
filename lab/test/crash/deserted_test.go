package crash

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// The target is away from the given point until the source has been drained, powered off and booted again.
// The grace period is far longer than a drain waits.
func TestADrainGoesRoundATargetThatStaysAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		at                    sabotage.Point
		stragglers, cut, wipe bool
	}{
		"no agent after a commit":         {at: "before-activate"},
		"no agent after a follow-up":      {at: "before-activate", stragglers: true},
		"no agent for its stragglers":     {at: "after-recall", stragglers: true},
		"unheard after a commit":          {at: "before-activate", cut: true},
		"no agent, and the store is lost": {at: "before-activate", stragglers: true, wipe: true},
		"unheard, and the store is lost":  {at: "before-activate", cut: true, wipe: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageWithGrace(t, 3, 10*time.Minute)
			conns := s.Connect(24)
			var err error
			var last admin.Progress
			var done <-chan struct{}
			begin := func() {
				done = s.inBackground(func(ctx context.Context) error {
					err = s.admin.Drain(ctx, s.source, 0, func(p admin.Progress) { last = p })
					return nil
				})
			}
			lift := func() {}
			if c.stragglers { // every bucket goes first, or the trap could spring on a handoff that carries nobody
				atSource := s.set(s.source, sabotage.Order{Lose: "yield"})
				lift = func() { atSource.Lift() }
				begin()
				s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
			}
			trap := s.set(s.target, sabotage.Order{At: c.at, Hang: true})
			if !c.stragglers {
				begin()
			} else if c.at == "before-activate" {
				lift()
				lift = func() {}
			}
			if !sprung(trap, done) {
				t.Fatal("the point was never reached")
			}
			s.undrain("gw3")
			s.Do("kill-agent", s.target)
			lift()
			if c.cut {
				s.Do("cut", s.target)
			}
			<-done
			t.Logf("%d connections are unconfirmed", last.Unconfirmed)
			if last.Unconfirmed > 0 && !c.cut { // that is no success, but the source is as safe to power off
				if !reason.Unreachable.In(err) || !strings.Contains(err.Error(), "have moved to "+s.target+", which has not said") {
					t.Fatalf("%d connections wait for an agent, and the drain says: %v", last.Unconfirmed, err)
				}
			} else {
				s.Check(err)
			}

			s.Do("kill", s.source)
			if n := s.Unserved(40, 15*time.Second); n > 0 {
				t.Errorf("%d of 40 new clients were not served", n)
			}
			if c.wipe {
				s.Do("kill", "store1")
				s.Do("restart-wiped", "store1")
			}
			s.Do("restart", s.source)
			if c.cut {
				s.Do("heal", s.target)
			}
			s.Do("restart-agent", s.target)
			s.ExpectEchoes(conns)
		})
	}
}

// The owner of the source's stragglers is itself being drained when it loses its agent.
func TestADrainGoesRoundAnOwnerThatLostItsAgentInAMove(t *testing.T) {
	t.Parallel()
	for _, at := range []sabotage.Point{"before-offer", "after-fence"} {
		t.Run(string(at), func(t *testing.T) {
			s := newStageWithGrace(t, 3, 10*time.Minute)
			conns := s.Connect(24)
			var err error
			atSource := s.set(s.source, sabotage.Order{Lose: "yield"})
			done := s.inBackground(func(ctx context.Context) error { err = s.startDrain(ctx); return nil })
			s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
			conns = append(conns, s.Connect(24)...)
			s.undrain("gw3")
			trap := s.set(s.target, sabotage.Order{At: at, Hang: true})
			if !sprung(trap, s.inBackground(func(ctx context.Context) error { return s.admin.Drain(ctx, s.target, 0, func(admin.Progress) {}) })) {
				t.Fatal("the point was never reached")
			}
			s.Do("kill-agent", s.target)
			atSource.Lift()
			<-done
			s.Check(err)

			s.Do("kill", s.source)
			s.ExpectEchoes(conns[:24])
			s.Do("restart-agent", s.target)
			s.ExpectEchoes(conns)
		})
	}
}
