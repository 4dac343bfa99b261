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

// A crowdedGateway has lost a small service, and has 400 clients of a large one. So has each other gateway.
type crowdedGateway struct {
	workerlessGateway
	room    int  // of each other, for the large service
	onlyOne bool // of them still has the small one
}

func (*crowdedGateway) Loads() []steering.Load { return []steering.Load{{Conns: 400}} }

func (g *crowdedGateway) Room(context.Context, fleet.Gateway) (map[uint16]int, error) {
	return map[uint16]int{443: g.room, 8443: 1}, nil
}

func (*crowdedGateway) Probe(_ context.Context, other fleet.Gateway) (placement.Target, error) {
	return placement.Target{Peer: other.Peer, Conns: 400}, nil
}

func (g *crowdedGateway) ProbeFor(ctx context.Context, other fleet.Gateway, _ []handoff.Demand) (placement.Target, error) {
	t, err := g.Probe(ctx, other)
	if !g.onlyOne || other.Addr == targets[0].Peer.Addr {
		t.Room = 1
	}
	return t, err
}

func TestALoanForOnePortFillsNoOther(t *testing.T) {
	lost := handoff.Condition{Health: handoff.Lost, Services: []handoff.Demand{{Port: 8443}}, Clients: map[uint16]int{443: 400}}
	all := len(targets)
	for name, c := range map[string]struct {
		gateway crowdedGateway
		want    int
	}{
		"the others have room together":      {crowdedGateway{room: 600 / all}, all},
		"they would be full":                 {crowdedGateway{room: 400 / all}, 0},
		"one has room for this lender alone": {crowdedGateway{room: 600, onlyOne: true}, 0},
		"one has room for every lender":      {crowdedGateway{room: 600 * all, onlyOne: true}, 1},
	} {
		if to := (&Drainer{gateway: &c.gateway}).borrowers(t.Context(), lost); len(to) != c.want {
			t.Errorf("%s: it found %d borrowers, want %d", name, len(to), c.want)
		}
	}
}
