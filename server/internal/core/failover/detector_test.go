package failover_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const grace = 10 * time.Second

func gw(n int) steering.Peer {
	return steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}), Incarnation: 7}
}

func gateways(n int) (m fleet.Members) {
	for i := 1; i <= n; i++ {
		m.Gateways = append(m.Gateways, fleet.Gateway{Name: fmt.Sprint("gw", i), Peer: gw(i), Mode: fleet.Serving, Life: fleet.Alive})
	}
	return m
}

// A site is four gateways, two fronts and a store that answers at once.
type site struct {
	t *testing.T
	fleet.Members
	fronts  []*front
	off     []int // gateways that answer no front
	present []string
	vacant  bool
}

type front struct {
	*failover.Detector
	deafTo []int
	absent bool // from the store
}

func newSite(t *testing.T) *site {
	return &site{t: t, Members: gateways(4), fronts: []*front{{Detector: failover.NewDetector(grace)}, {Detector: failover.NewDetector(grace)}}}
}

func (s *site) run(d time.Duration) {
	for range d / failover.Round {
		e := failover.Evidence{Revision: 1, Fronts: map[string]*failover.Report{}, Present: s.present}
		var hearings []failover.Hearing
		for i, f := range s.fronts {
			h := f.Round(s.Members, s.answers(f), func(fleet.Gateway) bool { return s.vacant })
			if e.Fronts[fmt.Sprint(i)] = nil; !f.absent {
				e.Fronts[fmt.Sprint(i)], hearings = &h.Report, append(hearings, h)
			}
		}
		for _, h := range hearings {
			for _, v := range failover.Verdicts(failover.Accused(s.Members, h), h, e) {
				s.Gateways[slices.Index(s.Gateways, v.From)] = v.To
			}
		}
	}
}

func (s *site) answers(f *front) (answers []failover.Answer) {
	for n := 1; n <= len(s.Gateways); n++ {
		if !slices.Contains(s.off, n) && !slices.Contains(f.deafTo, n) {
			answers = append(answers, failover.Answer{Peer: gw(n)})
		}
	}
	return answers
}

// after runs for a while, and then checks the state of gw1.
func (s *site) after(d time.Duration, want string) {
	s.t.Helper()
	s.run(d)
	g := s.Gateways[0]
	got := string(g.Life)
	if g.Life == fleet.Alive && g.Unheard != 0 {
		got = "unheard"
	} else if g.Life == fleet.Alive && g.Returning {
		got = "returning"
	}
	if got != want {
		s.t.Fatalf("gw1 is %s, want %s", got, want)
	}
}

func TestAGatewayDiesOnlyAfterItsGracePeriodAndItsLease(t *testing.T) {
	s := newSite(t)
	s.off = []int{1}
	s.after(failover.UnheardAfter, "alive")
	s.after(failover.Round, "unheard")
	s.after(grace-failover.Round, "unheard")
	s.after(failover.Round, "dying")
	s.off = nil // too late
	s.after(failover.Lease+failover.Round, "dying")
	s.after(failover.Lease, "dying") // it may have woken to an old packet, just before its lease would have lapsed
	s.after(time.Second, "dead")
}

func TestAShortGracePeriodLeavesASuccessorTimeToSpeak(t *testing.T) {
	for want, present := range map[string][]string{"dying": nil, "unheard": {"gw1"}} {
		s := newSite(t)
		s.off, s.fronts = []int{1}, []*front{{Detector: failover.NewDetector(time.Second)}}
		s.after(failover.UnheardAfter+failover.Round, "unheard")
		s.after(failover.LeastUnheard, "unheard")
		s.present = present
		s.after(failover.Round, want)
	}
}

func TestAGracePeriodThatEndsWithoutTheStoreLeavesASuccessorTimeToSpeak(t *testing.T) {
	s := newSite(t)
	s.off, s.fronts[0].absent, s.fronts[1].absent = []int{1}, true, true
	s.after(time.Hour, "alive")
	s.fronts[0].absent, s.fronts[1].absent = false, false
	s.after(failover.Round+failover.LeastUnheard, "unheard")
	s.after(failover.Round, "dying")
}

func TestOneAnswerStartsTheGracePeriodAfresh(t *testing.T) {
	s := newSite(t)
	for range 3 {
		s.off = []int{1}
		s.after(grace, "unheard")
		s.off = nil
		s.after(failover.Round, "returning")
	}
}

func TestAGatewayThatAnyFrontHearsIsHeard(t *testing.T) {
	s := newSite(t)
	s.fronts[0].deafTo = []int{1}
	s.after(time.Hour, "alive")
}

func TestWhatStopsTheTimer(t *testing.T) {
	for name, c := range map[string]struct{ begin, end func(*site) }{
		"a front that cannot confirm": {func(s *site) { s.fronts[1].absent = true }, func(s *site) { s.fronts[1].absent = false }},
		"its agent's presence":        {func(s *site) { s.present = []string{"gw1"} }, func(s *site) { s.present = nil }},
		"a front that sees many":      {func(s *site) { s.fronts[1].deafTo = []int{2} }, func(s *site) { s.fronts[1].deafTo = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.off = []int{1}
			c.begin(s)
			s.after(time.Hour, "unheard")
			c.end(s)
			s.after(2*grace, "dead")
		})
	}
}

func TestADyingGatewayWaitsForEveryFrontToStopVouching(t *testing.T) {
	s := newSite(t)
	s.Gateways[0].Life, s.fronts[1].absent = fleet.Dying, true
	s.after(time.Hour, "dying")
}

func TestTheTimersRestartOnceFewAreUnheard(t *testing.T) {
	s := newSite(t)
	s.off = []int{1}
	s.after(grace/2, "unheard")
	s.off = []int{1, 2}
	s.after(time.Hour, "unheard")
	s.Gateways[1].Life = fleet.Dead
	s.after(grace, "unheard")
	s.after(failover.Round, "dying")
}

func TestADrainedGatewayIsReportedOnlyAfterItsGracePeriod(t *testing.T) {
	s := newSite(t)
	s.Gateways[0].Mode, s.off = fleet.Drained, []int{1}
	s.after(grace, "alive")
	s.after(grace, "dead")
}

func TestHowManyAreTooMany(t *testing.T) {
	for _, c := range []struct {
		all, unheard, drained int // the drained are among the unheard
		want                  bool
	}{
		{1, 1, 0, false}, {4, 1, 0, false}, {4, 2, 0, true}, {4, 3, 2, false},
		{19, 2, 0, true}, {20, 2, 0, false}, {20, 3, 1, true}, {500, 50, 0, false}, {500, 51, 0, true},
	} {
		m := gateways(c.all)
		for i := range c.unheard {
			if m.Gateways[i].Unheard = 1; i < c.drained {
				m.Gateways[i].Mode = fleet.Drained
			}
		}
		if got := failover.TooMany(m, fleet.Gateway.Down); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}

func TestAMissingGatewayGetsNoGraceOnlyIfItHasNoClients(t *testing.T) {
	for vacant, want := range map[bool]string{true: "dying", false: "unheard"} {
		s := newSite(t)
		s.Gateways[0].Incarnation, s.vacant = fleet.Missing, vacant
		s.after(grace, "alive")
		s.off = []int{1}
		s.after(failover.UnheardAfter+time.Second, want)
	}
}

func TestAFrontThatLearnsOfAGatewayLateWaitsToHearWhetherManyAreSilent(t *testing.T) {
	s := newSite(t)
	s.off = []int{1, 2}
	s.Gateways[1].Life = fleet.Dead // as far as the fronts know
	s.after(failover.UnheardAfter+grace-time.Second, "unheard")
	s.Gateways[1].Life = fleet.Alive
	s.after(grace, "unheard")
}

func TestAnotherIncarnationDoesNotAnswerForTheLast(t *testing.T) {
	d, rebooted := failover.NewDetector(grace), failover.Answer{Peer: steering.Peer{Addr: gw(1).Addr, Incarnation: 8}}
	var h failover.Hearing
	for range failover.UnheardAfter/failover.Round + 1 {
		h = d.Round(gateways(2), []failover.Answer{rebooted, {Peer: gw(2)}}, nil)
	}
	if !slices.Equal(h.Silent, []steering.Peer{gw(1)}) {
		t.Errorf("%v are silent, want only gw1", h.Silent)
	}
}

func TestWelcome(t *testing.T) {
	one, two := failover.Answer{Peer: gw(1)}, failover.Answer{Peer: gw(2)}
	for name, c := range map[string]struct {
		rounds  int
		answers []failover.Answer
		want    bool
	}{
		"nobody was asked yet":   {1, nil, false},
		"all accept":             {2, []failover.Answer{one, two}, true},
		"one has yet to answer":  {2, []failover.Answer{one}, false},
		"one is gone":            {int(time.Second/failover.Round) + 1, []failover.Answer{one}, true},
		"one does not know this": {100, []failover.Answer{one, {Peer: gw(2), Stranger: true}}, false},
	} {
		d := failover.NewDetector(grace)
		var h failover.Hearing
		for range c.rounds {
			h = d.Round(gateways(2), c.answers, nil)
		}
		if h.Welcome != c.want {
			t.Errorf("%s: welcome is %v", name, h.Welcome)
		}
	}
}

func TestAMemoryOfADrainCostsNoGracePeriodWhileItIsInDoubt(t *testing.T) {
	start := func() *site {
		s := newSite(t)
		s.Gateways[0].Incarnation, s.Gateways[0].Mode, s.vacant, s.off = fleet.Missing, fleet.Drained, true, []int{1}
		return s
	}
	s := start()
	s.Gateways[0].Disputed = true
	s.after(grace, "unheard")
	s.after(grace, "dead")

	s = start()
	s.Gateways[1].Incarnation = fleet.Missing // its agent has yet to say what it remembers
	s.after(grace/2, "unheard")
	s.Gateways[1].Peer = gw(2)
	s.after(time.Second, "dying")

	s = start()
	s.Gateways[0].Disputed, s.off = true, []int{1, 2} // which are too many
	s.after(time.Hour, "unheard")
}

func TestADaemonThatKeepsRestartingSpeaksOnlyForThoseThatAnswerIt(t *testing.T) {
	for want, deafTo := range map[string][]int{"unheard": {1}, "alive": nil} {
		s := newSite(t)
		s.fronts[0].deafTo, s.fronts[1].deafTo = []int{1}, deafTo
		for range 10 {
			s.fronts[1].Detector = failover.NewDetector(grace)
			s.run(2 * time.Second)
		}
		s.after(0, want)
	}
}

func TestFrontsThatAreAllUnsureAccuseNobody(t *testing.T) {
	s := newSite(t)
	s.off = []int{1}
	s.after(failover.UnheardAfter, "alive")
}
