package drain

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// A greetedGateway's stragglers are handshakes. They last until they end, or its drain runs out of time.
type greetedGateway struct {
	*pinnedGateway
	drainer *Drainer
	givenUp atomic.Bool
}

func (g *greetedGateway) Announce() { g.givenUp.CompareAndSwap(false, g.drainer.Terms().OutOfTime) }

func (g *greetedGateway) State() State {
	s := g.pinnedGateway.State()
	if g.givenUp.Load() {
		s.Stragglers, s.GivenUp = 0, s.Stragglers
	}
	s.Blockers = map[reason.Reason]int{handoff.Unfinished: s.Stragglers}
	return s
}

func TestADrainWaitsForHandshakesUntilItsLimit(t *testing.T) {
	const life = 247 * time.Second
	for name, c := range map[string]struct {
		requests []Request
		took     time.Duration
	}{
		"none":             {[]Request{{}}, life},
		"a deadline":       {[]Request{{Deadline: time.Minute}}, time.Minute - afterHandshakes},
		"a short one":      {[]Request{{Deadline: 2 * time.Second}}, time.Second},
		"a pace":           {[]Request{{Within: time.Minute}}, time.Minute - afterHandshakes},
		"eviction":         {[]Request{{Evict: 1}}, handshakeGrace},
		"a roll":           {[]Request{{Unattended: true}}, handshakeGrace},
		"a shutdown":       {[]Request{{Unattended: true, Deadline: 5 * time.Minute}}, handshakeGrace},
		"one that is late": {[]Request{{}, {Within: time.Minute}}, time.Minute - afterHandshakes},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &greetedGateway{pinnedGateway: stuckWith(3, 443, handoff.Obstacle{Why: handoff.Unfinished}, life)}
			g.drainer = New(t.Context(), g, slog.New(slog.DiscardHandler))
			var op *Operation
			for _, r := range c.requests {
				op, _ = g.drainer.Drain(t.Context(), r)
			}
			time.Sleep(2 * noticeable)
			unlimited := c.took == life
			if why := op.Progress().WaitingFor; len(why) != 1 || strings.Contains(why[0].Text, "--deadline") != unlimited {
				t.Errorf("%s: it says that it waits for %v", name, why)
			}
			err, p := op.Err(), op.Progress()
			if err != nil || (p.Elapsed-c.took).Abs() > time.Second/10 || (p.Handshakes == 0) != unlimited {
				t.Errorf("%s: it ended with %v: %+v", name, err, p)
			}
		})
	}
}

func TestAHandshakeThatNeverEndsFailsADrainThatHasNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &greetedGateway{pinnedGateway: stuckWith(1, 443, handoff.Obstacle{Why: handoff.Unfinished}, time.Hour)}
		g.drainer = New(t.Context(), g, slog.New(slog.DiscardHandler))
		op, _ := g.drainer.Drain(t.Context(), Request{})
		if err, took := op.Err(), op.Progress().Elapsed; err == nil || (took-handshakeTimeout-stallTimeout).Abs() > time.Second {
			t.Errorf("it ended after %v with %v", took, err)
		}
	})
}

// A heedfulGateway has the terms that it last read.
type heedfulGateway struct {
	*pinnedGateway
	drainer *Drainer
	terms   handoff.Admission
}

func (g *heedfulGateway) Announce()             { g.terms = g.drainer.Terms() }
func (g *heedfulGateway) Intend(handoff.Intend) { g.terms = g.drainer.Terms() }

func TestADrainsTermsEndBeforeItReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &heedfulGateway{pinnedGateway: stuckWith(1, 443, handoff.Obstacle{Why: handoff.Unfinished}, time.Hour)}
		g.drainer = New(t.Context(), g, slog.New(slog.DiscardHandler))
		op, _ := g.drainer.Drain(t.Context(), Request{Within: time.Minute})
		if time.Sleep(time.Minute - time.Second); !g.drainer.Terms().OutOfTime {
			t.Error("it had not run out of time")
		}
		if err := op.Err(); err == nil || g.terms != (handoff.Admission{}) {
			t.Errorf("it ended with %v, and left the terms %+v", err, g.terms)
		}
	})
}
