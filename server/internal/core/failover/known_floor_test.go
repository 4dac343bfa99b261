package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// gw1 raised its claim just as the store was lost again. It told this gateway, which had joined by then, and no front.
func TestABucketIsAdoptedThoughItsLostOwnerToldOfAClaimAboveTheFloor(t *testing.T) {
	bug := testkit.KnownBug(t, "H12f")
	m := skipOwner(t)
	m.run(time.Second)
	m.node.Step(m.now, handoff.Message{From: gw(1), To: gw(2), ID: 1, Body: handoff.List{Claim: steering.Claim{Epoch: floor + 2}}})
	m.run(10 * time.Second)
	m.store.Members.Gateways[0].Life = fleet.Dead
	m.watchAt(fleet.Adopting)
	if m.run(time.Minute); m.route.Kind != steering.Local {
		bug.Errorf("nobody owns the bucket: the route is %+v, and the store has %+v", m.route, m.store.Holdings[1])
	}
}
