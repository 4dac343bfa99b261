package failover_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

const grace = 10 * time.Second

// waiting returns a detector that waits so long in all, for the grace period and for a late answer.
func waiting(d time.Duration) *failover.Detector {
	return failover.NewDetector(d - failover.LateAnswer)
}

func gw(n int) steering.Peer {
	return steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}), Incarnation: 7}
}

func gateways(n int) (m fleet.Members) {
	m.Versions = version.Newest()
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
	hearsay []string
	away    []string
	sighted []failover.Sighting
	wasDead bool
	buckets uint64 // that the fronts steer to each gateway
	last    failover.Evidence
	kernels func(failover.Hearing) failover.Replies // if any reply
}

func (s *site) steered(netip.Addr) uint64 { return s.buckets }

type front struct {
	*failover.Detector
	deafTo  []int
	absent  bool // from the store
	drained bool
}

func newSite(t *testing.T) *site {
	return &site{t: t, Members: gateways(4), fronts: []*front{{Detector: waiting(grace)}, {Detector: waiting(grace)}}}
}

func (s *site) run(d time.Duration) {
	for range d / failover.Round {
		e := failover.Evidence{Revision: 1, Fronts: map[string]*failover.Report{}, Present: s.present, Hearsay: s.hearsay, Away: s.away, Sightings: s.sighted}
		e.Drained = map[string]failover.Report{}
		var hearings []failover.Hearing
		for i, f := range s.fronts {
			h := f.Round(s.Members, s.answers(f), s.last, func(fleet.Gateway) bool { return s.wasDead }, s.steered)
			if s.kernels != nil {
				f.Hear(s.kernels(h))
			}
			if f.drained {
				e.Drained[fmt.Sprint(i)] = h.Report
			} else if e.Fronts[fmt.Sprint(i)] = nil; !f.absent {
				e.Fronts[fmt.Sprint(i)], hearings = &h.Report, append(hearings, h)
			}
		}
		s.last = failover.Evidence{}
		for _, h := range hearings {
			if len(failover.Accused(s.Members, h)) > 0 {
				s.last = e
			}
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
	for _, grace := range []time.Duration{5 * time.Second, time.Minute} {
		s := newSite(t)
		s.off, s.fronts = []int{1}, []*front{{Detector: waiting(grace)}}
		s.after(failover.UnheardAfter, "alive")
		s.after(failover.Round, "unheard")
		s.after(grace-failover.UnheardAfter, "unheard")
		s.after(failover.Round, "dying")
		s.off = nil // too late
		s.after(failover.Lease+failover.Round, "dying")
		s.after(failover.Round, "dead")
	}
}

const leastUnheard = 4 * time.Second

func TestManyGatewaysDieAfterThreeGracePeriods(t *testing.T) {
	s := newSite(t)
	s.Members, s.off = gateways(6), []int{1, 2}
	s.after(3*grace-2*failover.UnheardAfter, "unheard") // until they were unheard, they were not many
	s.after(2*failover.UnheardAfter+failover.LeaseOver, "dead")
	if s.Gateways[1].Life != fleet.Dead {
		t.Errorf("the other is %+v", s.Gateways[1])
	}
}

func TestHearsayLeavesTimeForATallyHoweverShortTheGracePeriod(t *testing.T) {
	s := newSite(t)
	s.off, s.hearsay, s.fronts = []int{1}, []string{"gw1"}, []*front{{Detector: waiting(5 * time.Second)}}
	s.after(15*time.Second, "unheard")
	s.after(time.Second, "dying")
}

func TestAShortGracePeriodLeavesASuccessorTimeToSpeak(t *testing.T) {
	for want, present := range map[string][]string{"dying": nil, "unheard": {"gw1"}} {
		s := newSite(t)
		s.off, s.fronts = []int{1}, []*front{{Detector: waiting(time.Second)}}
		s.after(failover.UnheardAfter+failover.Round, "unheard")
		s.after(leastUnheard, "unheard")
		s.present = present
		s.after(failover.Round, want)
	}
}

func TestALateSuccessorHasTimeToSpeak(t *testing.T) {
	for late, wait := range map[time.Duration]time.Duration{
		2 * time.Second:  leastUnheard, // which is no later than for a prompt one
		6 * time.Second:  8 * time.Second,
		12 * time.Second: 12500 * time.Millisecond, // as if none came
	} {
		s := newSite(t)
		s.off, s.buckets, s.fronts = []int{1}, 2, []*front{{Detector: waiting(time.Second)}}
		s.after(failover.UnheardAfter+failover.Round+late, "unheard")
		s.buckets--
		s.after(wait-late, "unheard")
		s.after(failover.Round, "dying")
	}
}

// Linux repeats an ARP request once a second, and heartbeats wait for its answer.
func TestAGatewayThatIsBackInTimeOutlastsTheWaitForARP(t *testing.T) {
	for _, grace := range []time.Duration{5 * time.Second, time.Minute} {
		s := newSite(t)
		s.off, s.fronts = []int{1}, []*front{{Detector: failover.NewDetector(grace)}}
		s.after(failover.Round+grace+time.Second+failover.Round, "unheard")
		s.off = nil
		s.after(failover.Round, "returning")
	}
}

// The half second is for the store, and for the resets to leave.
func TestAGatewayIsDeadWithinFiveSecondsOfItsGracePeriod(t *testing.T) {
	for _, grace := range []time.Duration{5 * time.Second, time.Minute} {
		s := newSite(t)
		s.off, s.fronts = []int{1}, []*front{{Detector: failover.NewDetector(grace)}}
		s.after(grace+4500*time.Millisecond, "dead")
	}
}

func TestAnElectionDoesNotPutADeathOff(t *testing.T) {
	const grace, election = 5 * time.Second, 3 * time.Second
	s := newSite(t)
	s.off, s.fronts = []int{1}, []*front{{Detector: failover.NewDetector(grace), absent: true}}
	s.after(election, "alive")
	s.fronts[0].absent = false
	if s.run(grace + 5*time.Second - election); s.Gateways[0].Life != fleet.Dead {
		t.Errorf("5 s after its grace period it is %s", s.Gateways[0].Life)
	}
}

func TestALongElectionDoesNotPutADeathOff(t *testing.T) {
	bug := testkit.KnownBug(t, "F3b")
	const grace, election = 5 * time.Second, 4 * time.Second
	s := newSite(t)
	s.off, s.fronts = []int{1}, []*front{{Detector: failover.NewDetector(grace), absent: true}}
	s.after(election, "alive")
	s.fronts[0].absent = false
	if s.run(grace + 5*time.Second - election); s.Gateways[0].Life != fleet.Dead {
		bug.Errorf("5 s after its grace period it is %s", s.Gateways[0].Life)
	}
	s.after(election, "dead")
}

func TestAGracePeriodThatEndsWithoutTheStoreLeavesASuccessorTimeToSpeak(t *testing.T) {
	s := newSite(t)
	s.off, s.fronts[0].absent, s.fronts[1].absent = []int{1}, true, true
	s.after(time.Hour, "alive")
	s.fronts[0].absent, s.fronts[1].absent = false, false
	s.after(failover.Round+leastUnheard, "unheard")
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
	const usual, slow, stopped = failover.Usual, failover.Slow, failover.Stopped
	for _, c := range []struct {
		all, unheard, drained int // the drained are among the unheard
		want                  failover.Pace
	}{
		{1, 1, 0, usual}, {2, 1, 0, usual}, {4, 1, 0, usual}, {4, 2, 0, stopped}, {4, 3, 2, usual}, {5, 2, 0, slow}, {5, 3, 1, stopped},
		{19, 2, 0, slow}, {20, 2, 0, usual}, {20, 3, 1, slow}, {500, 50, 0, usual}, {500, 51, 0, slow}, {500, 249, 0, slow}, {500, 250, 0, stopped},
	} {
		m := gateways(c.all)
		for i := range c.unheard {
			if m.Gateways[i].Unheard = 1; i < c.drained {
				m.Gateways[i].Mode = fleet.Drained
			}
		}
		if got := failover.PaceOf(m, fleet.Gateway.Down); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// Every memory may be stale: it may have been undrained or have booted since, and have clients.
func TestAMissingGatewayHasItsGracePeriodWhateverIsRemembered(t *testing.T) {
	for name, remember := range map[string]func(*site){
		"serving":  func(*site) {},
		"drained":  func(s *site) { s.Gateways[0].Mode = fleet.Drained },
		"disputed": func(s *site) { s.Gateways[0].Mode, s.Gateways[0].Disputed = fleet.Drained, true },
		"dead":     func(s *site) { s.wasDead = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.Gateways[0], s.off = s.Gateways[0].AsMissing(), []int{1}
			remember(s)
			s.after(failover.Round+grace, "unheard")
			s.after(failover.Round, "dying")
		})
	}
}

func TestAFrontThatLearnsOfAGatewayLateWaitsToHearWhetherManyAreSilent(t *testing.T) {
	s := newSite(t)
	s.off = []int{1, 2}
	s.Gateways[1].Life = fleet.Dead // as far as the fronts know
	s.after(grace-failover.UnheardAfter/2, "unheard")
	s.Gateways[1].Life = fleet.Alive
	s.after(grace, "unheard")
}

func TestAnotherIncarnationDoesNotAnswerForTheLast(t *testing.T) {
	d, rebooted := waiting(grace), failover.Answer{Peer: steering.Peer{Addr: gw(1).Addr, Incarnation: 8}}
	var h failover.Hearing
	for range failover.UnheardAfter/failover.Round + 1 {
		h = d.Round(gateways(2), []failover.Answer{rebooted, {Peer: gw(2)}}, failover.Evidence{}, nil, new(site).steered)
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
		d := waiting(grace)
		var h failover.Hearing
		for range c.rounds {
			h = d.Round(gateways(2), c.answers, failover.Evidence{}, nil, new(site).steered)
		}
		if h.Welcome != c.want {
			t.Errorf("%s: welcome is %v", name, h.Welcome)
		}
	}
}

func TestWhichMissingGatewaysCountAsMany(t *testing.T) {
	for name, c := range map[string]struct {
		mode              fleet.Mode
		disputed, wasDead bool
		want              string
	}{
		"serving":  {fleet.Serving, false, false, "unheard"},
		"disputed": {fleet.Drained, true, false, "unheard"},
		"drained":  {fleet.Drained, false, false, "dead"},
		"dead":     {fleet.Serving, false, true, "dead"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.off, s.wasDead = []int{1, 2}, c.wasDead
			s.Gateways[1].Incarnation, s.Gateways[1].Mode, s.Gateways[1].Disputed = fleet.Missing, c.mode, c.disputed
			s.after(failover.Round+grace+failover.LeaseOver+time.Second, c.want)
		})
	}
}

func TestHearsayPutsADeathOffOnce(t *testing.T) {
	s := newSite(t)
	s.off, s.hearsay = []int{1}, []string{"gw1"}
	s.after(failover.Round+2*grace, "unheard")
	s.after(time.Second, "dying")
}

func TestHearsayHoldsUpAWipedStoreOnlyForAGatewayThatMayBeServing(t *testing.T) {
	for name, c := range map[string]struct {
		mode              fleet.Mode
		disputed, wasDead bool
		periods           time.Duration
	}{
		"serving":  {fleet.Serving, false, false, 2},
		"disputed": {fleet.Drained, true, false, 2},
		"drained":  {fleet.Drained, false, false, 1},
		"dead":     {fleet.Serving, false, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.off, s.hearsay, s.wasDead = []int{1}, []string{"gw1"}, c.wasDead
			s.Gateways[0].Incarnation, s.Gateways[0].Mode, s.Gateways[0].Disputed = fleet.Missing, c.mode, c.disputed
			s.after(failover.Round+c.periods*grace, "unheard")
			s.after(time.Second, "dying")
		})
	}
}

func TestTheMissingAreAwaitedOnlyWhileTheirTimersRun(t *testing.T) {
	m := gateways(4)
	expect := func(want ...string) {
		t.Helper()
		if got := failover.Awaited(m); !slices.Equal(got, want) {
			t.Errorf("%v are awaited, want %v", got, want)
		}
	}
	m.Gateways[0].Incarnation = fleet.Missing
	expect() // the fronts hear it
	m.Gateways[0].Unheard = 1
	expect("gw1")
	m.Gateways[1].Unheard = 1
	expect() // two are many
}

// A front reads the evidence while any gateway is overdue, and that has the hearsay about all of them.
func TestHearsayIsNotUsedUpWhileAnotherGatewayIsOverdue(t *testing.T) {
	s := newSite(t)
	s.Members = gateways(20) // so that two are not many
	s.off, s.present = []int{2}, []string{"gw2"}
	s.run(2 * grace)
	s.off, s.hearsay = []int{1, 2}, []string{"gw1"}
	s.after(2*grace, "unheard")
	s.after(time.Second, "dying")
}

// On a path that loses packets, proofs are far apart.
func TestHearsayCountsAfreshAfterAProofOrAnAnswer(t *testing.T) {
	s := newSite(t)
	s.off, s.hearsay = []int{1}, []string{"gw1"}
	s.after(failover.Round+grace, "unheard")
	for range 3 {
		s.after(grace-time.Second, "unheard")
		s.present = []string{"gw1"}
		s.run(time.Second)
		s.present = nil
	}
	s.after(grace-time.Second, "unheard")
	s.off = nil
	s.after(failover.Round, "returning")
	s.off = []int{1}
	s.after(2*grace, "unheard")
	s.after(time.Second, "dying")
}

func TestADaemonThatKeepsRestartingSpeaksOnlyForThoseThatAnswerIt(t *testing.T) {
	for want, deafTo := range map[string][]int{"unheard": {1}, "alive": nil} {
		s := newSite(t)
		s.fronts[0].deafTo, s.fronts[1].deafTo = []int{1}, deafTo
		for range 10 {
			s.fronts[1].Detector = waiting(grace)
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

func TestOnlyAGatesOwnWordConfirmsThatItAcceptsAFront(t *testing.T) {
	m, d := gateways(5), waiting(time.Hour)
	m.Gateways[3].Mode, m.Gateways[4].Life = fleet.Drained, fleet.Dead
	h := d.Round(m, []failover.Answer{{Peer: gw(1)}, {Peer: gw(2), Stranger: true}}, failover.Evidence{}, nil, new(site).steered)
	for range time.Minute / failover.Round { // and silence changes nothing
		if want := []string{"gw2", "gw3"}; !slices.Equal(h.Unconfirmed, want) {
			t.Fatalf("%v are unconfirmed, want %v", h.Unconfirmed, want)
		}
		h = d.Round(m, nil, failover.Evidence{}, nil, new(site).steered)
	}
}

func TestADeathPassesOverOnlyAFrontThatHasNoReportAndThatNobodyHears(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*site)
		want  string
	}{
		"it is off":              {func(*site) {}, "dead"},
		"it has the store":       {func(s *site) { s.fronts[2].absent = false; s.run(grace); s.Members = gateways(4) }, "alive"},
		"one front hears it":     {func(s *site) { s.fronts[1].MissFronts(nil) }, "unheard"},
		"another has no daemon":  {func(s *site) { s.fronts[1].absent = true }, "unheard"},
		"only one front is left": {func(s *site) { s.fronts[1].absent = true; s.fronts[0].MissFronts([]string{"1", "2"}) }, "dead"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			for _, f := range s.fronts {
				f.deafTo = []int{1}
				f.MissFronts([]string{"2"})
			}
			s.fronts = append(s.fronts, &front{Detector: waiting(grace), absent: true})
			c.spoil(s)
			s.after(grace+failover.LeaseOver+time.Second, c.want)
		})
	}
}

// It confirmed that the grace period was over, and lost the store before it read the verdict.
func TestALeaseRunsOutOnlyFromWhenALostFrontsReportHasGone(t *testing.T) {
	d, m := waiting(grace), gateways(4)
	m.Gateways[0].Life = fleet.Dying
	d.MissFronts([]string{"lost"})
	e := failover.Evidence{Fronts: map[string]*failover.Report{"lost": {}}}
	isDeadWithin := func(wait time.Duration) (dead bool) {
		for range wait / failover.Round {
			h := d.Round(m, nil, e, nil, new(site).steered)
			e.Fronts["self"] = &h.Report
			dead = dead || len(failover.Verdicts(m.Gateways[:1], h, e)) > 0
		}
		return dead
	}
	early := isDeadWithin(time.Minute)
	e.Fronts["lost"] = nil
	if early || len(failover.Verdicts(m.Gateways[:1], failover.Hearing{}, e)) > 0 || isDeadWithin(failover.LeaseOver) {
		t.Error("it is dead, and may have a lease")
	} else if !isDeadWithin(failover.Round) {
		t.Error("it is not dead")
	}
}

// An election renews every report.
func TestAMarkDoesNotWaitForTheReportOfAFrontThatIsOff(t *testing.T) {
	h := failover.Hearing{Report: failover.Report{Silent: []steering.Peer{gw(1)}}, JustLost: []string{"other"}}
	for marks, other := range []*failover.Report{{Lost: []string{"self"}}, {}} {
		e := failover.Evidence{Revision: 1, Fronts: map[string]*failover.Report{"self": &h.Report, "other": other}}
		if got := failover.Verdicts(gateways(3).Gateways, h, e); len(got) != marks {
			t.Errorf("beside %+v the verdicts are %+v", other, got)
		}
	}
}
