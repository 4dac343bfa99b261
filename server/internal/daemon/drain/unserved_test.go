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
	"github.com/tidewater/relay/server/internal/core/reason"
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

// A mendingGateway's only target lacks a port until some time, and is then as the rest says.
type mendingGateway struct {
	planningGateway
	until    time.Time
	checking bool // until then
	then     error
}

func (g *mendingGateway) Probe(_ context.Context, to fleet.Gateway) (placement.Target, error) {
	if time.Now().Before(g.until) {
		lack := reason.NoWorker.Because("it has no worker for port 7000")
		return placement.Target{Peer: to.Peer, Fitness: handoff.Fitness{Unserved: 1, Trouble: lack, Checking: g.checking}}, nil
	}
	return placement.Target{Peer: to.Peer}, g.then
}

func TestADrainSaysThatAPortIsUnservedOnlyIfItStillIs(t *testing.T) {
	for name, c := range map[string]struct {
		lacksFor time.Duration
		checking bool
		then     error
		fails    bool
	}{
		"its worker is back":        {lacksFor: 2 * time.Second},
		"it is about to link":       {lacksFor: 3500 * time.Millisecond, checking: true},
		"it stays away":             {lacksFor: time.Hour, fails: true},
		"its agent does not answer": {lacksFor: 2 * time.Second, then: reason.Unreachable.Because("refused"), fails: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			end := time.Now().Add(3 * time.Second)
			g := &mendingGateway{until: time.Now().Add(c.lacksFor), checking: c.checking, then: c.then}
			op := &Operation{gateway: g, isDrain: true, record: placement.Record{}}
			op.goingDown.Store(true)
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.empty(t.Context(), pace.FlatOut(time.Now(), 0, 1)); err != nil || len(op.unserved) == 0 {
				t.Fatalf("%s: it gave nothing to a target that lacked a port: %v", name, err)
			}
			time.Sleep(time.Until(end))
			if err := op.checkServed(t.Context()); reason.NoWorker.In(err) != c.fails {
				t.Errorf("%s: it says %v", name, err)
			}
		})
	}
}
