package drain

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

type workerlessAndDraining struct {
	workerlessGateway
	lends bool
}

func (*workerlessAndDraining) Mode() fleet.Mode         { return fleet.Draining }
func (g *workerlessAndDraining) Loads() []steering.Load { g.lends = true; return nil }

func TestAGatewayThatIsLeftDrainingWithNoWorkerLendsItsBuckets(t *testing.T) {
	g := &workerlessAndDraining{workerlessGateway: workerlessGateway{alone: true}}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		(&Drainer{gateway: g}).Lend(ctx, steering.Peer{}, g)
	})
	if !g.lends {
		t.Error("after a minute it has not tried")
	}
}
