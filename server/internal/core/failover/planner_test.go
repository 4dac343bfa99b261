package failover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// hundredPlanners returns one for each gateway that is left once the first has died, in the order in which they act.
func hundredPlanners() (all []*failover.Planner) {
	const n = 100
	before, after := gateways(n), gateways(n)
	after.Gateways[0].Life = fleet.Dead
	planners, others := placement.Planners(after)
	for _, d := range slices.Concat(planners, others) {
		p := failover.NewPlanner(d)
		p.See(0, failover.View{Generation: "first", Members: before})
		if p.Due(time.Minute) && !p.Glanced(time.Minute, failover.Glance{}) {
			all = append(all, p)
		}
		p.See(time.Hour, failover.View{Generation: "first", Members: after})
	}
	return all
}

func TestEachPlannerLeavesTheWorkToThoseBeforeIt(t *testing.T) {
	all := hundredPlanners()
	for i, want := range map[int]time.Duration{0: 0, 1: 500 * time.Millisecond, 15: 2 * time.Second} {
		if got := all[i].NextAt() - time.Hour; got != want {
			t.Errorf("planner %d waits %v", i, got)
		}
	}
	if len(all) != 99 || all[16].NextAt() < time.Hour+6*time.Second {
		t.Fatalf("%d read no census as they started, and an ordinary agent waits %v", len(all), all[16].NextAt()-time.Hour)
	}
	reads := func(p *failover.Planner, g failover.Glance) bool {
		now := p.NextAt()
		return p.Due(now) && p.Glanced(now, g)
	}
	atWork := failover.Glance{FailedAt: 10, SettledAt: failover.Unsettled, BusyAt: 12}
	switch {
	case reads(all[1], failover.Glance{FailedAt: 10, SettledAt: 11}) || all[1].NextAt() != failover.Never:
		t.Error("one goes on after another has finished")
	case reads(all[2], atWork):
		t.Error("one reads a census while another is at work")
	case !reads(all[2], atWork):
		t.Error("it waits on for one that has stopped")
	case !reads(all[98], failover.Glance{FailedAt: 10, SettledAt: 5, BusyAt: 6}):
		t.Error("an ordinary agent does nothing though no planner has")
	}
}

func TestAnEarlierFailureDoesNotHaveAPlannerActOutOfTurnOnALaterOne(t *testing.T) {
	p, members := hundredPlanners()[50], gateways(100)
	members.Gateways[0].Life = fleet.Dead
	first := p.NextAt()
	for i, now := 1, first-2*time.Second; now < p.NextAt(); i, now = i+1, now+time.Second {
		members.Gateways = slices.Clone(members.Gateways)
		members.Gateways[0].Incarnation, members.Gateways[0].Life = uint64(100+i), fleet.Alive
		if p.See(now, failover.View{Generation: "first", Members: members}); i == 2 && p.NextAt() < now+6*time.Second || now > first+time.Minute {
			t.Fatalf("after %d more failures it acts in %v", i, p.NextAt()-now)
		}
	}
	if p.NextAt() <= first {
		t.Error("it did not wait")
	}
}

func TestASuccessorIsBypassedOnlyOnceNoShareHasBeenTakenForAWhile(t *testing.T) {
	c := placement.Census{Members: gateways(3), Present: []string{"gw1"}, Holdings: []steering.Holdings{
		{Owner: gw(2), Inherited: []steering.Claim{{Bucket: 0, Epoch: 2}}}, {Owner: gw(3), Inherited: []steering.Claim{{Bucket: 1, Epoch: 2}}},
	}}
	p := failover.NewPlanner(placement.Daemon{Addr: gw(1).Addr})
	for second, want := range []int{0, 0, 0, 0, 0, 1} {
		if second == 2 {
			c.Holdings[0].Claims, c.Holdings[0].Inherited = c.Holdings[0].Inherited, nil
		}
		now := time.Hour + time.Duration(second)*time.Second
		plan := p.Read(now, 2).Plan(c, 1, nil)
		if p.Planned(now, plan, 1); len(plan.Bypasses) != want {
			t.Fatalf("after %d s it bypasses %+v", second, plan.Bypasses)
		}
	}
}

func TestAGatewayIsNotToldOfAShareThatHasBeenDealtAgain(t *testing.T) {
	c := placement.Census{Members: gateways(2), Holdings: []steering.Holdings{
		{Owner: gw(1), Inherited: []steering.Claim{{Epoch: 2}}}, {Owner: gw(2), Claims: []steering.Claim{{Epoch: 3}}},
	}}
	plan := failover.NewPlanner(placement.Daemon{}).Read(0, 1).Plan(c, 1, []failover.Review{{Self: gw(1)}})
	if got := plan.Answers[0].Inherited; len(got) > 0 {
		t.Errorf("it would take %v", got)
	}
}

func TestASuccessorTakesItsShareThoughNoPlannerAnswers(t *testing.T) {
	m := newMember(t, 1)
	m.store.Holdings[1].Inherited, m.dealt, m.unanswered = []steering.Claim{{Epoch: 2}}, true, true
	m.run(time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true})
}

// It would drop its claim, and if that share then failed to be stored, no census would show that the bucket needs one.
func TestASourceHearsOfItsTargetsDeathOnlyWithItsShare(t *testing.T) {
	c := placement.Census{Members: gateways(2), Holdings: []steering.Holdings{
		{Owner: gw(1), Claims: []steering.Claim{{Epoch: 1}}, Intents: []steering.Intent{{Claim: steering.Claim{Epoch: 2}, Target: gw(2), Committed: true}}},
	}}
	c.Members.Gateways[1].Life = fleet.Dead
	for want := range 2 {
		plan := failover.NewPlanner(placement.Daemon{}).Read(0, 1).Plan(c, 1, []failover.Review{{Self: gw(1), Partners: []steering.Peer{gw(2)}}})
		if a := plan.Answers[0]; len(a.Dead) != want || len(a.Inherited) != want || len(plan.Shares) == want {
			t.Fatalf("it is told %+v", a)
		} else if want == 0 {
			c.Holdings[0].Inherited = plan.Shares[0].Claims
		}
	}
}

// The offer's source has lost the bucket, and its intent has gone from the store.
func TestAReturningGatewayAsksAgainAboutABucketThatCameUpAfterItsQuestion(t *testing.T) {
	m := newMember(t, 1)
	m.store.Holdings[0].Claims = []steering.Claim{{Epoch: 3}}
	m.store.Members.Gateways[1].Returning = true
	m.whileAsking = func() {
		m.whileAsking = nil
		m.node.Step(m.now, handoff.Message{From: gw(3), To: gw(2), ID: 1, Body: handoff.Offer{Claims: []steering.Claim{{Epoch: 2}}}})
	}
	m.run(3 * time.Second)
	m.expect(steering.Route{Kind: steering.Forward, Epoch: 3, Peer: gw(1).Addr})
}

func TestAPlannerThatIsStuckAnnouncesItselfOnlyOnce(t *testing.T) {
	all := hundredPlanners()
	untouched, atWork := failover.Glance{FailedAt: 10, BusyAt: 6}, failover.Glance{FailedAt: 10, BusyAt: 12}
	if !all[0].Announces(untouched) || all[0].Announces(atWork) {
		t.Error("the first planner must announce itself only if none has, though it keeps restarting")
	}
	if !all[5].Announces(atWork) {
		t.Error("those that wait alike would all read a census at once")
	}
	all[5].Announced(13)
	if atWork.BusyAt = 13; all[5].Announces(atWork) || !all[5].Announces(failover.Glance{FailedAt: 14, BusyAt: 15}) {
		t.Error("a planner must announce itself once for each failure")
	}
}

func TestAPlannerThatHasActedWaitsForNoOtherUntilOneActsToo(t *testing.T) {
	p := hundredPlanners()[15]
	now := p.NextAt()
	p.Due(now)
	p.Planned(now, &failover.Plan{Forget: []steering.Peer{gw(1)}}, 12)
	if wait := p.NextAt() - now; wait >= time.Second {
		t.Errorf("it waits %v to go on", wait)
	}
	now = p.NextAt()
	if !p.Due(now) || p.Glanced(now, failover.Glance{FailedAt: 10, SettledAt: failover.Unsettled, BusyAt: 13}) || p.NextAt() != now+2*time.Second {
		t.Error("it goes on though another is at work")
	}
}
