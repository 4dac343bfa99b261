package drain

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A busyPeer's workers all answer in time, but never all at once: at each probe, one has just been polled.
type busyPeer struct {
	unaccounted
	latency time.Duration
}

func (g busyPeer) Probe(ctx context.Context, _ fleet.Gateway) (t placement.Target, _ error) {
	sleep(ctx, g.latency)
	t.Checking = true
	return t, ctx.Err()
}

func TestATargetWhoseWorkersAreOnlyBusyIsNotPassedOver(t *testing.T) {
	for latency, limit := range map[time.Duration]time.Duration{time.Millisecond: 2 * time.Second, 4 * time.Second: probePatience} {
		synctest.Test(t, func(t *testing.T) {
			op, begun := &Operation{gateway: busyPeer{latency: latency}}, time.Now()
			targets, unfit := op.probe(t.Context(), []fleet.Gateway{{Name: "gw2"}})
			if took := time.Since(begun); len(targets) != 1 || took > limit {
				t.Errorf("after %v it had %d targets, and passed over %v", took, len(targets), unfit)
			}
		})
	}
}

// In unevenPeers, gw2 answers long after the others.
type unevenPeers struct{ unaccounted }

func (unevenPeers) Probe(ctx context.Context, g fleet.Gateway) (t placement.Target, _ error) {
	if g.Name == "gw2" {
		sleep(ctx, 5*probeGrace)
	}
	return t, ctx.Err()
}

func TestOnlyADryRunWaitsForAGatewayThatIsSlowerThanTheRest(t *testing.T) {
	for isDry, want := range map[bool]int{true: 2, false: 1} {
		synctest.Test(t, func(t *testing.T) {
			op := &Operation{gateway: unevenPeers{}, isDry: isDry}
			if targets, unfit := op.probe(t.Context(), []fleet.Gateway{{Name: "gw2"}, {Name: "gw3"}}); len(targets) != want {
				t.Errorf("isDry = %t, and it passed over %v", isDry, unfit)
			}
		})
	}
}

// A lonePeer is the only other gateway, and serves all the source's ports but one.
type lonePeer struct{ unaccounted }

func (lonePeer) Known() []fleet.Gateway {
	return []fleet.Gateway{{Name: "gw2", Peer: steering.Peer{Incarnation: 7}, Mode: fleet.Serving, Life: fleet.Alive}}
}

func (p lonePeer) Others(context.Context) ([]fleet.Gateway, error) { return p.Known(), nil }

func (lonePeer) Probe(_ context.Context, g fleet.Gateway) (placement.Target, error) {
	t := placement.Target{Peer: g.Peer}
	t.Trouble, t.Unserved = reason.NoWorker.Because("it has no worker for port 7001"), 1
	return t, nil
}

func TestADrainLeavesNoPortUnserved(t *testing.T) {
	op := &Operation{gateway: lonePeer{}, isDrain: true}
	op.logStart(slog.New(slog.DiscardHandler))
	if targets, err := op.targets(t.Context()); err == nil {
		t.Errorf("it would give its buckets to a gateway of which it knows that %v", targets[0].Trouble)
	}
}

func TestAHostThatIsGoingDownTakesATargetThatLacksAPort(t *testing.T) {
	op := &Operation{gateway: lonePeer{}, isDrain: true}
	op.goingDown.Store(true)
	op.logStart(slog.New(slog.DiscardHandler))
	if targets, err := op.targets(t.Context()); len(targets) != 1 {
		t.Errorf("it would lose all its clients: %v", err)
	}
}

func TestARebalanceGivesNothingToAGatewayThatLacksAPort(t *testing.T) {
	op := &Operation{gateway: lonePeer{}}
	r := op.attemptChosen(t.Context(), []placement.Batch{{Target: targets[0].Peer, Buckets: []steering.Bucket{1}}}, nil, 0)
	if r.buckets > 0 || !errors.Is(r.trouble, errUnserved) {
		t.Errorf("the round: %+v", r)
	}
}
