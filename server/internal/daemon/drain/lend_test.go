package drain

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A workerlessGateway has buckets. The others have workers only if it is alone in this.
type workerlessGateway struct {
	refusedGateway
	alone   bool
	delayed time.Duration
}

func (*workerlessGateway) Mode() fleet.Mode          { return fleet.Serving }
func (*workerlessGateway) Lent() []steering.Bucket   { return nil }
func (*workerlessGateway) SetLent([]steering.Bucket) {}
func (*workerlessGateway) Loads() []steering.Load    { return nil }
func (*workerlessGateway) Known() []fleet.Gateway    { return nil }

func (*workerlessGateway) Condition() (handoff.Condition, int) {
	return handoff.Condition{Health: handoff.NoWorker}, 1
}

func (g *workerlessGateway) DelayRefusals(d time.Duration) error {
	g.delayed = d
	return nil
}

func (g *workerlessGateway) Probe(_ context.Context, other fleet.Gateway) (t placement.Target, _ error) {
	if t.Peer = other.Peer; !g.alone {
		t.Trouble = reason.NoWorker.Because("it has no worker")
	}
	return t, nil
}

func TestNewClientsWaitOnlyWhileAnotherGatewayMayTakeThem(t *testing.T) {
	for alone, want := range map[bool]time.Duration{true: balance.LentWithin, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := &workerlessGateway{alone: alone}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if (&Drainer{gateway: g}).Lend(ctx, steering.Peer{}, g); g.delayed != want {
				t.Errorf("alone %t: they wait for %v, not %v", alone, g.delayed, want)
			}
		})
	}
}

// A briefWorker starts when the others do, and crashes before the agent's next look.
type briefWorker struct {
	workerlessGateway
	looks int
}

func (g *briefWorker) Condition() (handoff.Condition, int) {
	if g.looks++; g.looks == 1 {
		return handoff.Condition{Health: handoff.NoWorker}, 1
	}
	g.alone = true
	return handoff.Condition{Health: handoff.Lost}, 1
}

func TestNewClientsWaitThoughTheWorkerCrashedBeforeItWasSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &briefWorker{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if (&Drainer{gateway: g}).Lend(ctx, steering.Peer{}, g); g.delayed != balance.LentWithin {
			t.Errorf("they wait for %v", g.delayed)
		}
	})
}
