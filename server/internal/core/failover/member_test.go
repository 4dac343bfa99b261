package failover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A member is gw2, with one bucket in the fleet and a store that the test writes to.
// The simulation has the races. These tests say what is meant to happen.
type member struct {
	*failover.Member
	t           *testing.T
	now         time.Duration
	node        *handoff.Node
	store       placement.Census
	route       steering.Route
	resetsUntil time.Duration
	seen        fleet.Gateway  // its own record, as of its last Join or Write
	recordWrite failover.Write // the last that changed that
	paused      bool           // the store answers nothing
	whileAsking func()
	unanswered  bool // no planner takes its questions
	joins       int
	planner     *failover.Planner
	dealt       bool // since its last Join
}

func newMember(t *testing.T, owner int) *member {
	m := &member{t: t, now: time.Hour, Member: failover.NewMember(failover.Config{Name: "gw2", Self: gw(2), Buckets: 1})}
	m.planner = failover.NewPlanner(placement.Daemon{Addr: gw(2).Addr})
	m.node, _ = handoff.Recover(handoff.Config{Self: gw(2), Layout: steering.Layout{Buckets: 1}}, m.now, handoff.Leftovers{})
	m.store = placement.Census{Members: gateways(2), Present: []string{"gw2"}, Holdings: []steering.Holdings{{Owner: gw(1)}, {Owner: gw(2)}}}
	m.store.Holdings[owner-1].Claims = []steering.Claim{{Epoch: 1}}
	m.watch()
	m.run(time.Second)
	return m
}

func (m *member) watch() {
	m.step(failover.View{Generation: "first", Members: fleet.Members{Gateways: slices.Clone(m.store.Members.Gateways), Versions: m.store.Members.Versions}})
}

func (m *member) step(in failover.Input) {
	if v, ok := in.(failover.View); ok {
		m.planner.See(m.now, v)
	} else if in == (failover.Tick{}) && m.planner.Due(m.now) {
		m.plan()
	}
	out := m.Step(m.now, m.node, in)
	for events := out.Events; len(events) > 0; events = events[1:] {
		for _, action := range m.node.Step(m.now, events[0]) {
			switch a := action.(type) {
			case handoff.SetBucket:
				m.route = a.Route
			case handoff.Flush:
				events = append(events, handoff.Flushed(a))
			}
		}
	}
	if m.resetsUntil = max(m.resetsUntil, out.ResetsUntil); out.Request != nil {
		m.step(m.answer(out.Request))
	}
}

// plan carries one out, as the store would if nothing came between. No other gateway takes its share.
func (m *member) plan(questions ...failover.Review) *failover.Plan {
	p := m.planner.Read(m.now, m.Buckets).Plan(m.store, 1, questions)
	holdingsOf := func(owner steering.Peer) *steering.Holdings {
		if i := slices.IndexFunc(m.store.Holdings, func(h steering.Holdings) bool { return h.Owner == owner }); i >= 0 {
			return &m.store.Holdings[i]
		}
		m.store.Holdings = append(m.store.Holdings, steering.Holdings{Owner: owner})
		return &m.store.Holdings[len(m.store.Holdings)-1]
	}
	for _, share := range p.Shares {
		h := holdingsOf(share.To.Peer)
		h.Inherited, m.dealt = slices.Concat(h.Inherited, share.Claims), m.dealt || h.Owner == gw(2)
	}
	for _, b := range p.Bypasses {
		m.store.Members.Gateways[slices.Index(m.store.Members.Gateways, b.From)] = b.To
	}
	for _, owner := range p.Forget {
		*holdingsOf(owner) = steering.Holdings{Owner: owner}
	}
	m.planner.Planned(m.now, p, 1)
	return p
}

func (m *member) answer(request failover.Request) failover.Input {
	record := &m.store.Members.Gateways[1]
	if m.paused {
		return failover.Failed{Unanswered: true}
	}
	switch r := request.(type) {
	case failover.Join:
		m.joins++
		m.seen, m.dealt = *record, false
		return failover.Joined{Gateway: m.seen, Holdings: m.store.Holdings[1]}
	case failover.Review:
		if m.unanswered {
			return failover.Failed{}
		} else if m.whileAsking != nil {
			m.whileAsking()
		}
		return m.plan(r).Answers[0]
	}
	if *record != m.seen || m.dealt {
		return failover.Failed{}
	}
	if w, writes := request.(failover.Write); writes {
		if m.store.Holdings[1] = w.Holdings; w.Gateway != nil {
			*record, m.seen, m.recordWrite = *w.Gateway, *w.Gateway, w
		}
	}
	return failover.Done{}
}

func (m *member) run(d time.Duration) {
	for end := m.now + d; m.now < end; m.now += 10 * time.Millisecond {
		m.step(failover.Tick{})
	}
}

func (m *member) expect(want steering.Route) {
	m.t.Helper()
	if m.route != want {
		m.t.Fatalf("the route is %+v, want %+v", m.route, want)
	}
}

func TestASuccessorWaitsOutTheOwnersRightToReset(t *testing.T) {
	m := newMember(t, 1)
	owner := &m.store.Members.Gateways[0]
	for owner.Unheard < 3 { // it comes and goes
		owner.Unheard++
		m.watch()
		m.run(failover.ResetProof)
		m.expect(steering.Route{})
	}
	m.run(time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: owner.Addr})

	owner.Life = fleet.Dead
	m.watch()
	m.run(time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 2})
}

func TestAMarkedGatewayResetsNobodyUntilItHasCeded(t *testing.T) {
	m := newMember(t, 2)
	self, marked := &m.store.Members.Gateways[1], m.now
	self.Unheard = 1 // and its watch never says so
	m.store.Holdings[0].Inherited = []steering.Claim{{Epoch: 2}}
	if m.run(time.Minute); m.resetsUntil <= marked || m.resetsUntil > marked+failover.ResetProof {
		t.Fatalf("it may reset until %v after its mark", m.resetsUntil-marked)
	}

	self.Unheard, self.Returning = 0, true
	if m.run(10 * time.Second); m.resetsUntil > m.now || m.route.Kind != steering.Local {
		t.Fatalf("before any front can steer to its successor, its route is %+v, and it may reset until %v", m.route, m.resetsUntil-m.now)
	}
	m.store.Holdings[0].Claims, m.store.Holdings[0].Inherited = m.store.Holdings[0].Inherited, nil
	for m.resetsUntil < m.now && m.now < marked+2*time.Minute {
		m.run(10 * time.Millisecond)
	}
	m.expect(steering.Route{Kind: steering.Forward, Epoch: 2, Peer: gw(1).Addr, Ceded: true})
	if !self.Current() || len(m.store.Holdings[1].Claims) > 0 {
		t.Errorf("its records are %+v and %+v", *self, m.store.Holdings[1])
	}
}

func TestAfterAWipeAGatewayOutbidsAnySuccessorThatWasLost(t *testing.T) {
	m := newMember(t, 2)
	m.store.Members.Gateways[1].Returning, m.store.Floor = true, 100
	m.run(3 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 101})
	if got := fmt.Sprint(m.store.Holdings[1].Claims); got != "[{0 101}]" {
		t.Errorf("it claims %s", got)
	}
}

func TestAMarkThatTheWatchHasNotShownIsNotWaitedOut(t *testing.T) {
	m := newMember(t, 1)
	owner := &m.store.Members.Gateways[0]
	owner.Unheard = 1
	m.watch()
	m.run(failover.ResetProof)
	owner.Unheard = 2 // it was back for long enough to get a new proof
	m.run(2 * time.Second)
	m.expect(steering.Route{})
}

func TestASecondMarkIsWaitedOutAfresh(t *testing.T) {
	m := newMember(t, 1)
	owner := &m.store.Members.Gateways[0]
	owner.Unheard = 1
	m.watch()
	m.run(failover.ResetProof)
	owner.Unheard = 2 // the watch does not show that it was back in between
	m.watch()
	m.run(failover.ResetProof)
	m.expect(steering.Route{})
	if m.run(2 * time.Second); m.route == (steering.Route{}) {
		t.Error("the bucket has no successor")
	}
}

func TestAReturningGatewayTakesNoBucketFromASourceThatHasLostIt(t *testing.T) {
	m := newMember(t, 1)
	m.store.Holdings[0].Intents = []steering.Intent{{Claim: steering.Claim{Epoch: 2}, Target: gw(2)}}
	m.store.Holdings = append(m.store.Holdings, steering.Holdings{Owner: gw(3), Claims: []steering.Claim{{Epoch: 3}}})
	m.store.Members.Gateways[1].Returning = true
	m.run(3 * time.Second)
	m.expect(steering.Route{Kind: steering.Forward, Epoch: 3, Peer: gw(3).Addr})
}

func TestAfterAWipeAGatewayWaitsForABucketThatIsArrivingBelowTheFloor(t *testing.T) {
	m := newMember(t, 1)
	m.node.Step(m.now, handoff.Message{From: gw(1), To: gw(2), ID: 1, Body: handoff.Offer{Claims: []steering.Claim{{Epoch: 2}}}})
	m.store.Holdings[0].Claims = nil
	m.store.Members.Gateways[1].Returning, m.store.Floor = true, 100
	if m.run(3 * time.Second); m.store.Members.Gateways[1].Current() {
		t.Error("it would never raise that claim")
	}
}

func TestABypassedGatewayClearsItsMarkOnlyIfNobodyHasInheritedSinceItsCensus(t *testing.T) {
	m := newMember(t, 2)
	self := &m.store.Members.Gateways[1]
	self.Returning, self.Bypassed = true, 1
	if m.run(3 * time.Second); !self.Current() || m.recordWrite.Census == 0 {
		t.Errorf("its record is %+v, after %+v", *self, m.recordWrite)
	}
}

func TestAfterAWipeAGatewayDoesNotOutbidTheTargetOfItsLostSuccessor(t *testing.T) {
	m := newMember(t, 2)
	m.store.Holdings[1].Intents = []steering.Intent{{Claim: steering.Claim{Epoch: 2}, Target: gw(1)}}
	m.store.Holdings[0].Expected = []steering.Claim{{Epoch: 3}}
	m.node.Step(m.now, handoff.Intend{Moves: []handoff.Move{{Target: gw(1)}}})
	m.store.Members.Gateways[1].Returning, m.store.Floor, m.store.Adopting = true, 100, true
	m.run(3 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 1})
}

func TestASuccessorTakesTheShareOfOneThatDoesNot(t *testing.T) {
	m := newMember(t, 1)
	m.store.Members, m.store.Present = gateways(3), []string{"gw3"}
	m.store.Members.Gateways[0].Unheard = 1
	m.watch()
	due := m.now + failover.ResetProof + 6*time.Second
	m.run(failover.ResetProof + 2*time.Second)
	m.store.Present = []string{"gw2", "gw3"}
	for m.store.Members.Gateways[2].Bypassed == 0 && m.now < time.Hour+8*time.Second {
		m.run(10 * time.Millisecond)
	}
	m.watch()
	m.run(failover.ResetProof) // gw3 may have taken its share, and be resetting
	m.expect(steering.Route{})
	if m.now > due {
		t.Fatalf("the share is %v late", m.now-due)
	}
	m.run(due - m.now)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: gw(3).Addr})
}

func TestARestartedSuccessorWaitsOnlyForTheRest(t *testing.T) {
	m := newMember(t, 1)
	m.store.Members.Gateways[0].Unheard = 1
	m.step(failover.View{Generation: "first", Members: fleet.Members{Gateways: slices.Clone(m.store.Members.Gateways), Versions: m.store.Members.Versions}, Age: time.Second})
	m.watch()
	m.run(failover.ResetProof - time.Second)
	m.expect(steering.Route{})
	m.run(time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gw(1).Addr})
}

// A front that missed the dead owner's claim still steers to the owner before it. It
// would pass that gateway's barrier, if it found no claim at all when it caught up.
func TestADeadOwnersClaimStaysUntilFrontsCanSteerByItsSuccessors(t *testing.T) {
	m := newMember(t, 1)
	m.store.Members.Gateways[0].Life = fleet.Dead
	m.watch()
	for end := m.now + 10*time.Second; m.now < end; m.now += 250 * time.Millisecond { // a slow store
		if m.step(failover.Tick{}); len(m.store.Holdings[0].Claims)+len(m.store.Holdings[1].Claims) == 0 {
			t.Fatalf("no front can steer by %+v", m.store.Holdings)
		}
	}
	if len(m.store.Holdings[0].Claims) > 0 {
		t.Errorf("the dead owner is never forgotten: %+v", m.store.Holdings)
	}
}

func TestASourceKeepsItsClaimUntilFrontsCanSteerByItsDeadTargetsSuccessor(t *testing.T) {
	m := newMember(t, 2)
	m.node, _ = handoff.Recover(handoff.Config{Self: gw(2), Layout: steering.Layout{Buckets: 1}}, m.now, handoff.Leftovers{
		Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.InHandoff, Epoch: 2, Slot: 1}},
		Records: map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 7, Peer: gw(3)}},
	})
	m.store.Members = gateways(3)
	m.store.Members.Gateways[2].Life = fleet.Dead
	successor := &m.store.Holdings[0]
	successor.Inherited = []steering.Claim{{Epoch: 3}}
	m.watch()
	if m.run(10 * time.Second); m.node.Status().Empty() || len(m.store.Holdings[1].Claims) == 0 {
		t.Fatal("it could be drained, though every front still steers to it")
	}
	successor.Claims, successor.Inherited = successor.Inherited, nil
	if m.run(10 * time.Second); !m.node.Status().Empty() {
		t.Errorf("its status is still %+v", m.node.Status())
	}
}

func TestAPausedStoreIsJoinedAgainOnlyIfAWriteIsInDoubt(t *testing.T) {
	m := newMember(t, 2)
	pause := func(wantJoins int) {
		t.Helper()
		m.paused = true
		m.run(4 * time.Second)
		m.paused = false
		if m.run(time.Second); m.joins != wantJoins || m.resetsUntil < m.now {
			t.Fatalf("it has joined %d times, and may reset for %v", m.joins, m.resetsUntil-m.now)
		}
	}
	pause(1)
	m.step(failover.WantMode{Mode: fleet.Draining})
	pause(2)
}
