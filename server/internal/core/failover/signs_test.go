package failover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// sight has an agent say that gw1 lives, once a second for so long.
func (s *site) sight(by string, d time.Duration) {
	for i := range int64(d / time.Second) {
		s.sighted, s.present = []failover.Sighting{{Of: "gw1", By: by, Revision: 2 + i}}, []string{"gw1"}
		s.run(time.Second)
	}
	s.present = nil
}

func TestAGracePeriodRunsFromTheLastSighting(t *testing.T) {
	for _, by := range []string{"gw1", "gw2"} {
		for _, sighted := range []time.Duration{3 * time.Second, grace - time.Second, time.Hour} {
			s := newSite(t)
			s.off = []int{1}
			s.sight(by, sighted)
			s.away = []string{"gw1"}
			s.after(grace-time.Second, "unheard")
			s.after(time.Second, "dying")
		}
	}
}

// An election renews the lease of a dead gateway's agent, and sightings stay from an earlier absence.
func TestNothingThatIsLeftOverPutsADeathOff(t *testing.T) {
	s := newSite(t)
	s.sighted = []failover.Sighting{{Of: "gw1", By: "gw2", Revision: 1}, {Of: "gw3", By: "gw2", Revision: 9}}
	s.off, s.present, s.away = []int{1}, []string{"gw1"}, []string{"gw2"}
	s.after(grace, "unheard")
	s.present = nil
	s.after(2*failover.Round, "dying")
}

func TestNoGracePeriodRunsWhileAWitnessHasNoAgent(t *testing.T) {
	for name, end := range map[string]func(*site){
		"its agent is back": func(s *site) { s.away = nil },
		"it is dead":        func(s *site) { s.Gateways[1].Life = fleet.Dead },
		"it is drained":     func(s *site) { s.Gateways[1].Mode = fleet.Drained },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.off = []int{1}
			s.sight("gw2", 2*grace)
			s.away = []string{"gw2"}
			s.after(time.Hour, "unheard")
			end(s)
			s.after(grace, "unheard")
			s.after(2*failover.Round, "dying")
		})
	}
}

func TestADeathWaitsForAnAgentThatCouldSpeak(t *testing.T) {
	s := newSite(t)
	s.off, s.away, s.Gateways[3].Mode = []int{1}, []string{"gw2", "gw3"}, fleet.Drained
	s.after(time.Hour, "unheard")
	s.away = s.away[1:]
	s.after(leastUnheard, "unheard")
	s.after(failover.Round, "dying")
}

func TestAFrontThatWasWithoutTheStoreCountsTheSightingsThatItMissed(t *testing.T) {
	s := newSite(t)
	s.off, s.fronts = []int{1}, s.fronts[:1]
	s.after(2*time.Second, "unheard")
	s.fronts[0].absent = true
	s.sight("gw1", 2*grace)
	s.fronts[0].absent = false
	s.after(grace, "unheard")
	s.after(time.Second, "dying")
}

func TestAGracePeriodRunsFromWhenALostFrontLastHeard(t *testing.T) {
	for _, before := range []time.Duration{0, grace / 2, time.Hour} {
		for _, withoutStore := range []bool{false, true} {
			s := newSite(t)
			s.Fronts = []fleet.Front{{Name: "0"}, {Name: "1"}}
			s.after(time.Second, "alive")
			s.fronts[0].deafTo, s.fronts[0].absent = []int{1}, withoutStore
			s.after(before, "alive")
			s.off = []int{1}
			s.after(failover.UnheardAfter-failover.Round, "alive")
			s.fronts[0].MissFronts([]string{"1"})
			s.fronts[0].absent, s.fronts[1].absent = false, true
			s.after(grace-failover.UnheardAfter, "unheard")
			s.after(2*failover.Round, "dying")
		}
	}
}

// Without the store, a front has to take it that the other hears the gateway.
func TestADrainedFrontSaysWhenItsOwnGracePeriodEnds(t *testing.T) {
	const outage = grace / 2
	for _, heard := range []time.Duration{0, outage - 2*time.Second} {
		s := newSite(t)
		s.Fronts = []fleet.Front{{Name: "0"}, {Name: "1"}}
		s.after(time.Second, "alive")
		s.fronts[0].deafTo, s.fronts[0].absent, s.fronts[1].absent = []int{1}, true, true
		s.after(heard, "alive")
		s.off = []int{1}
		s.after(outage-heard, "alive")
		s.fronts[0].absent, s.fronts[1].absent = false, false
		s.after(time.Second, "unheard")
		s.fronts[1].drained, s.Fronts[1].Mode = true, fleet.Drained
		s.after(heard+grace-outage-time.Second, "unheard")
		s.after(2*failover.Round, "dying")
	}
}

func TestAFrontAsksAboutEveryWitnessButNotTheWholeFleet(t *testing.T) {
	m, d := gateways(200), waiting(grace)
	m.Gateways[0].Unheard = 1
	e := failover.Evidence{Sightings: []failover.Sighting{{Of: "gw1", By: "gw200", Revision: 2}}}
	h := d.Round(m, nil, e, nil, new(site).steered)
	asked := h.AskAbout(m, failover.Accused(m, h))
	if len(asked) > 20 || !slices.Contains(asked, m.Gateways[0]) || !slices.Contains(asked, m.Gateways[199]) {
		t.Errorf("it asks about %v", asked)
	}
}
