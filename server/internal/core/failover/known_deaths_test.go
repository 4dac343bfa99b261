package failover_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestADeathDoesNotWaitForAFrontThatOnlyTheRoutersReach(t *testing.T) {
	bug := testkit.KnownBug(t, "V29")
	s, k := withKernels(t)
	s.fronts[1].absent, k.deaf = true, true
	if s.run(10 * grace); s.Gateways[0].Life != fleet.Dead {
		bug.Errorf("after ten grace periods it is %s", s.Gateways[0].Life)
	}
}
