package failover_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// gw1 was drained, undrained and given clients by gw2, and is cut off as the store returns empty.
// The fronts' daemons were stopped before the undrain, so they steer nothing to it.
func TestAGatewayWhoseUndrainWasForgottenHasItsGracePeriod(t *testing.T) {
	bug := testkit.KnownBug(t, "W9c")
	restore := func(others ...fleet.Gateway) *site {
		s := newSite(t)
		s.Gateways[0].Mode, s.vacant, s.off = fleet.Drained, true, []int{1}
		s.Gateways[0] = s.Gateways[0].AsMissing()
		for _, memory := range others {
			s.Gateways[0] = s.Gateways[0].Recalling(memory)
		}
		return s
	}
	restore(gateways(1).Gateways[0]).after(grace, "unheard") // if gw2 remembers

	s := restore() // but it has rebooted
	if s.run(grace); s.Gateways[0].Life != fleet.Alive {
		bug.Errorf("gw1 is %s within its grace period", s.Gateways[0].Life)
	}
}
