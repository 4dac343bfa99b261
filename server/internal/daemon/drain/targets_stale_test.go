package drain

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// In a relievedFleet gw2 has just lost power, and gw3 is about to be undrained.
type relievedFleet struct {
	unaccounted
	undrained time.Time
}

func (f relievedFleet) Known() []fleet.Gateway {
	gw3 := fleet.Gateway{Name: "gw3", Peer: steering.Peer{Incarnation: 8}, Mode: fleet.Serving, Life: fleet.Alive}
	if time.Now().Before(f.undrained) {
		gw3.Mode = fleet.Drained
	}
	return append(lonePeer{}.Known(), gw3)
}

func (f relievedFleet) Others(context.Context) ([]fleet.Gateway, error) { return f.Known(), nil }

func (relievedFleet) Probe(ctx context.Context, g fleet.Gateway) (placement.Target, error) {
	if g.Name == "gw2" {
		<-ctx.Done()
	}
	return placement.Target{Peer: g.Peer}, ctx.Err()
}

func TestAGatewayThatIsUndrainedWhileADeadOneIsProbedIsATarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: relievedFleet{undrained: time.Now().Add(time.Second)}, isDrain: true}
		op.logStart(slog.New(slog.DiscardHandler))
		if targets, err := op.targets(t.Context()); len(targets) != 1 || targets[0].Peer.Incarnation != 8 {
			t.Errorf("its targets are %v: %v", targets, err)
		}
	})
}
