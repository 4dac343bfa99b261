package drain

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A planningGateway has one bucket, and a store that takes a while over each plan.
type planningGateway struct {
	lonePeer
	takes    time.Duration
	storedAt time.Time
	moved    bool
}

func (g *planningGateway) State() (s State) {
	s.Buckets, s.Stored, s.Planned = len(g.Loads()), true, time.Now().After(g.storedAt)
	return s
}

func (g *planningGateway) Loads() []steering.Load {
	if g.moved {
		return nil
	}
	return []steering.Load{{}}
}

func (*planningGateway) Probe(_ context.Context, g fleet.Gateway) (placement.Target, error) {
	return placement.Target{Peer: g.Peer}, nil
}

func (g *planningGateway) Intend(handoff.Intend) { g.storedAt = time.Now().Add(g.takes) }

func (g *planningGateway) Handoff([]steering.Bucket, int) handoff.Decided {
	g.moved = true
	return handoff.Decided{Outcome: handoff.Committed}
}

func TestADrainWaitsForASlowStoreAsLongAsForAnythingElse(t *testing.T) {
	for takes, succeeds := range map[time.Duration]bool{8 * time.Second: true, 30 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			op, begun := &Operation{gateway: &planningGateway{takes: takes}, isDrain: true, record: placement.Record{}}, time.Now()
			op.logStart(slog.New(slog.DiscardHandler))
			err := op.empty(t.Context(), pace.FlatOut(begun, 0, 1))
			if took := time.Since(begun); (err == nil) != succeeds || took > stallTimeout+time.Second || err != nil && !strings.Contains(err.Error(), slowPlan.Text) {
				t.Errorf("with a store that takes %v, it ended after %v: %v", takes, took, err)
			}
		})
	}
}
