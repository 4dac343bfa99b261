package drain

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
)

// A probingGateway's only target lacks some ports when it is probed.
type probingGateway struct {
	planningGateway
	unserved int
	plan     handoff.Intend
}

func (g *probingGateway) Probe(_ context.Context, to fleet.Gateway) (placement.Target, error) {
	return placement.Target{Peer: to.Peer, Fitness: handoff.Fitness{Unserved: g.unserved}}, nil
}

func (g *probingGateway) Intend(plan handoff.Intend) { g.plan = plan }

func TestATargetThatWasChosenWithEveryPortIsHeldToThat(t *testing.T) {
	for unserved, want := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			g := &probingGateway{unserved: unserved}
			op := &Operation{gateway: g, isDrain: true, record: placement.Record{}}
			op.goingDown.Store(true)
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.empty(t.Context(), pace.FlatOut(time.Now(), 0, 1)); err != nil || g.plan.AllServices != want {
				t.Errorf("with %d ports lacking, it planned %+v: %v", unserved, g.plan, err)
			}
		})
	}
}
