package drain

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A slowGateway passes on one straggler a second, until only the stuck one is left.
type slowGateway struct {
	unaccounted
	begun      time.Time
	stragglers int
}

func (g slowGateway) State() (s State) {
	s.Moved = min(int(time.Since(g.begun)/time.Second), g.stragglers-1)
	s.Stragglers = g.stragglers - s.Moved
	return s
}

func (slowGateway) SetMode(ctx context.Context, _ fleet.Mode) error { return ctx.Err() }

func TestAMoveWaitsForAsLongAsItsStragglersKeepFollowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := slowGateway{begun: time.Now(), stragglers: 6}
		op := &Operation{gateway: g}
		op.logStart(slog.New(slog.DiscardHandler))
		if err := op.settle(t.Context()); err != nil || g.State().Moved != 5 {
			t.Errorf("it ended with %v, when %d of 5 had followed", err, g.State().Moved)
		}
		if took := time.Since(g.begun); took > 6*time.Second+stragglerGrace {
			t.Errorf("it waited %v for one that is stuck", took)
		}
	})
}

func TestADrainThatIsOutOfTimeDoesNotBlameTheStore(t *testing.T) {
	late := errors.New("it was not done within 4s")
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(late)
	err := (&Operation{gateway: slowGateway{}}).setMode(ctx, fleet.Drained)
	if !errors.Is(err, late) || !strings.Contains(err.Error(), "yet to be marked as drained") {
		t.Errorf("it ended with %v", err)
	}
}

// A trailingGateway has 5 stragglers, which follow their bucket after 100 ms.
type trailingGateway struct {
	unaccounted
	begun time.Time
}

func (g trailingGateway) State() State {
	if time.Since(g.begun) < 100*time.Millisecond {
		return State{Moved: 10, LeftBehind: map[steering.Bucket]int{1: 5}}
	}
	return State{Moved: 15}
}

func (trailingGateway) Mode() fleet.Mode                          { return fleet.Draining }
func (trailingGateway) SetMode(context.Context, fleet.Mode) error { return nil }

func TestACancelCountsTheStragglersThatAreOnTheirWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := trailingGateway{begun: time.Now()}
		op := &Operation{gateway: g, done: make(chan struct{}), final: &Progress{Moved: 10, Remaining: 25}}
		op.cancel = func(error) { close(op.done) }
		d := &Drainer{gateway: g, log: slog.New(slog.DiscardHandler), current: op}
		if p, err := d.Cancel(t.Context(), "a test"); err != nil || p.Moved != 15 || p.Remaining != 20 {
			t.Errorf("it reported %+v, %v", p, err)
		}
	})
}
