package drain

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An unansweredGateway has a commit that its target never acknowledges, so no move ends soon.
type unansweredGateway struct{ *pinnedGateway }

func (unansweredGateway) State() (s State) { s.Unacknowledged = 1; return s }

func TestADeadlineDoesNotWaitForAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, asked := New(t.Context(), unansweredGateway{&pinnedGateway{}}, slog.New(slog.DiscardHandler)), time.Now()
		move, _ := d.beginMove(t.Context(), newShed("a test", []balance.Share{}))
		drain, _ := d.Drain(t.Context(), Request{Deadline: 15 * time.Second})
		if waited := time.Since(asked); waited > time.Second || !errors.Is(move.Err(), errShutdown) {
			t.Errorf("the drain began after %v, and the move said %v", waited, move.Err())
		}
		<-drain.Done()
	})
}

func TestADeadlineKeepsNoOtherDrainsTargets(t *testing.T) {
	for to, joins := range map[string]bool{"gw2": true, "gw3": false} {
		synctest.Test(t, func(t *testing.T) {
			d := New(t.Context(), stuckWith(1, 443, notOptedIn, time.Second), slog.New(slog.DiscardHandler))
			first, _ := d.Drain(t.Context(), Request{To: []string{"gw2"}})
			second, _ := d.Drain(t.Context(), Request{To: []string{to}, Deadline: 15 * time.Second})
			if err := second.Err(); err != nil || (first == second) != joins {
				t.Errorf("to %s: it joined: %t; %v", to, first == second, err)
			}
		})
	}
}

func TestADeadlineReplacesThePatienceOfADrainThatItJoins(t *testing.T) {
	const joins, deadline = 10 * time.Second, time.Minute
	for _, ends := range []time.Duration{65 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			d := New(t.Context(), stuckWith(1, 443, notOptedIn, ends), slog.New(slog.DiscardHandler))
			first, _ := d.Drain(t.Context(), Request{})
			time.Sleep(joins)
			second, _ := d.Drain(t.Context(), Request{Deadline: deadline, GoingDown: true})
			err := first.Err()
			if took := first.Progress().Elapsed.Round(time.Second); first != second || took != min(ends, joins+deadline) || (err == nil) != (took == ends) {
				t.Errorf("with a stream of %v, it ended after %v: %v", ends, took, err)
			}
		})
	}
}

// A slowFrontGateway is empty, and its fronts catch up after a time.
type slowFrontGateway struct {
	*pinnedGateway
	caughtUp time.Time
}

func (g slowFrontGateway) AwaitFronts(ctx context.Context) error {
	sleep(ctx, time.Until(g.caughtUp))
	return ctx.Err()
}

func TestADeadlineOutwaitsAFront(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := slowFrontGateway{&pinnedGateway{}, time.Now().Add(2 * storeTimeout)}
		op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: time.Minute})
		if err := op.Err(); err != nil {
			t.Error(err)
		}
	})
}

func TestManyShortRequestsGetNoLongerOneEvicted(t *testing.T) {
	for _, short := range []time.Duration{time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := stuckWith(200, 443, handoff.Obstacle{Why: reason.Busy.Because("kept")}, 40*time.Second)
			time.AfterFunc(short, func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				maps.DeleteFunc(g.left, func(f steering.Flow, _ handoff.Obstacle) bool { return f.Client.Port() >= 3 })
			})
			if p, err := g.drain(t, Request{Deadline: time.Minute, Evict: 2}); err != nil || p.Evicted > 0 {
				t.Errorf("beside requests of %v: %+v, %v", short, p, err)
			}
		})
	}
}

// A lastGateway is stranded, and keeps its mode.
type lastGateway struct {
	strandedGateway
	mode fleet.Mode
}

func (g *lastGateway) Mode() fleet.Mode { return g.mode }

func (g *lastGateway) SetMode(ctx context.Context, mode fleet.Mode) error {
	if ctx.Err() == nil {
		g.mode = mode
	}
	return ctx.Err()
}

func TestTheLastGatewayServesAgainHoweverShortItsDeadline(t *testing.T) {
	for _, deadline := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			g := &lastGateway{strandedGateway{pinnedGateway: &pinnedGateway{}, other: fleet.Gateway{Mode: fleet.Draining, Life: fleet.Alive}}, fleet.Serving}
			op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: deadline, GoingDown: true})
			if err := op.Err(); err == nil || g.mode != fleet.Serving {
				t.Errorf("with a deadline of %v it is %s: %v", deadline, g.mode, err)
			}
		})
	}
}
