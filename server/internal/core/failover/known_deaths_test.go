package failover_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestADeathDoesNotWaitForAFrontsDaemon(t *testing.T) {
	bug := testkit.KnownBug(t, "V29")
	s := newSite(t)
	s.off, s.fronts[1].absent = []int{1}, true
	if s.run(10 * grace); s.Gateways[0].Life != fleet.Dead {
		bug.Errorf("after ten grace periods it is %s", s.Gateways[0].Life)
	}
}

func TestADeathWaitsForASuccessorThatHasYetToSpeak(t *testing.T) {
	bug := testkit.KnownBug(t, "K52b")
	s := newSite(t)
	s.off, s.buckets = []int{1}, 1
	s.after(leastUnheard, "unheard")
	s.buckets, s.away = 0, []string{"gw2"}
	if s.run(2 * grace); s.Gateways[0].Life != fleet.Alive {
		bug.Errorf("it is %s, though gw2's gate may hold a proof", s.Gateways[0].Life)
	}
}
