package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAnAgentThatIsBackWithinTheGracePeriodMakesNoDeathLate(t *testing.T) {
	s := newSite(t)
	s.off, s.buckets, s.fronts = []int{1}, 1, []*front{{Detector: failover.NewDetector(grace)}}
	s.after(3*time.Second, "unheard")
	s.buckets, s.away = 0, []string{"gw2", "gw3", "gw4"}
	s.after(grace-3*time.Second, "unheard")
	s.away = nil
	s.after(2*time.Second-failover.Round, "unheard")
	s.after(3*time.Second, "dead")
}

func (s *site) loseSecondFront() {
	s.fronts[0].MissFronts([]string{"1"})
	s.fronts[0].absent, s.fronts[1].absent = false, true
}

// withoutStore returns a site that has just lost its store, and whose first front no longer hears gw1.
func withoutStore(t *testing.T) *site {
	s := newSite(t)
	s.Fronts = []fleet.Front{{Name: "0"}, {Name: "1"}}
	s.after(time.Second, "alive")
	s.fronts[0].deafTo, s.fronts[0].absent, s.fronts[1].absent = []int{1}, true, true
	return s
}

func TestAFrontThatIsLostAfterTheStoreRestartedHasLeftItsCount(t *testing.T) {
	const outage = 5 * time.Second
	for _, heard := range []time.Duration{0, 2 * time.Second} {
		s := withoutStore(t)
		s.after(heard, "alive")
		s.off = []int{1}
		s.after(outage-heard, "alive")
		s.fronts[0].absent, s.fronts[1].absent = false, false
		s.after(time.Second, "unheard")
		s.loseSecondFront()
		s.after(heard+grace-outage-time.Second, "unheard")
		s.after(time.Second, "dying")
	}
}

func TestAFrontThatIsLostBeforeItLeavesItsCountPutsNoDeathOff(t *testing.T) {
	bug := testkit.KnownBug(t, "K50b")
	s := withoutStore(t)
	s.off = []int{1}
	s.after(grace/2, "alive")
	s.loseSecondFront()
	if s.run(grace/2 + time.Second); s.Gateways[0].Life == fleet.Alive {
		bug.Errorf("its grace period is over, and it is not dying")
	}
}

func TestAnAgentThatIsAwayPastTheGracePeriodMakesNoDeathLate(t *testing.T) {
	bug := testkit.KnownBug(t, "K52c")
	s := newSite(t)
	s.off, s.away = []int{1}, []string{"gw2", "gw3", "gw4"}
	if s.run(2 * grace); s.Gateways[0].Life != fleet.Dead {
		bug.Errorf("after two grace periods it is %s", s.Gateways[0].Life)
	}
}
