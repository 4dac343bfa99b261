package routing

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A view says how many gateways are unheard, and not which.
func TestNoFrontIsSteeredRoundAGatewayThatItCanReach(t *testing.T) {
	bug := testkit.KnownBug(t, "H63b")
	teller := View{HasStore: true, Gates: 4, Unheard: 1} // gw1, which the other reaches
	stale := View{Gates: 4, Unheard: 1}                  // gw4 as it was before a reboot
	if wards, _ := Wards(teller, []fleet.Front{{Name: "stale"}}, func(fleet.Front) *View { return &stale }); len(wards) > 0 {
		bug.Errorf("it is told of gw1's successors, which cannot reach gw1")
	}
}
