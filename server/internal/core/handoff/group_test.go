package handoff

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var backend = netip.MustParseAddrPort("203.0.113.1:5432")

type rowsOf int

func (r rowsOf) Rows(netip.Addr) int                                          { return int(r) }
func (rowsOf) Leg(_ steering.Bucket, _ netip.AddrPort, row int) steering.Flow { return legIn(row) }

func legIn(row int) steering.Flow {
	return steering.NewFlow(backend, netip.AddrPortFrom(vip.Addr().Next(), uint16(1024+row)))
}

// withEgress returns a Node of a fleet that has one bucket.
func withEgress(rows int) (*Node, *bucket) {
	n := newNode(0)
	n.layout.Buckets, n.egress = 1, rowsOf(rows)
	return n, n.bucket(0)
}

// dialer owns that bucket, and serves theFlow as socket 1.
func dialer(rows int, legs ...Leg) (*Node, *bucket) {
	n, b := withEgress(rows)
	n.own(b, 5)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow, Legs: legs})
	return n, b
}

var aDial = Dial{Worker: 1, Request: 9, Socket: 1, Backend: backend}

func onlyGroup[A Yield | Adopt](t *testing.T, actions []Action) Group {
	t.Helper()
	var groups []Group
	switch any(*new(A)).(type) {
	case Yield:
		groups = only[Yield](t, actions).Groups
	case Adopt:
		groups = only[Adopt](t, actions).Groups
	}
	if len(groups) != 1 {
		t.Fatalf("want one group in %+v", actions)
	}
	return groups[0]
}

func only[A Action](t *testing.T, actions []Action) (found A) {
	t.Helper()
	others := slices.DeleteFunc(slices.Clone(actions), func(action Action) bool {
		a, ok := action.(A)
		if ok {
			found = a
		}
		return ok
	})
	if len(actions)-len(others) != 1 {
		t.Fatalf("want one %T in %+v", found, actions)
	}
	return found
}

func hear(n *Node, id ID, body Body) []Action { return n.Step(0, from(there, id, body)) }

// leave commits a handoff of b in which nothing is lent, and returns its Prepare.
func leave(t *testing.T, n *Node, b *bucket) Prepare {
	t.Helper()
	if has[Yield](hear(n, offered(n, b), Admit{Handoff: 7})) {
		n.Step(0, Answered{Loan: Loan{7, 1, 1}, Declined: reason.Application.Because("not now")})
	}
	n.Step(0, Flushed{7})
	p := only[Message](t, n.Step(0, Dumped{Handoff: 7})).Body.(Prepare)
	hear(n, 7, Vote{})
	n.Step(0, Settled{7})
	hear(n, 7, Ack{})
	return p
}

func TestOnlyABucketsOwnerDials(t *testing.T) {
	for name, setUp := range map[string]func(*Node, *bucket){
		"lent":      func(n *Node, b *bucket) { hear(n, offered(n, b), Admit{Handoff: 7}) },
		"straggler": func(n *Node, b *bucket) { leave(t, n, b) },
		"ceded": func(n *Node, _ *bucket) {
			flush := only[Flush](t, n.Step(0, Superseded{By: []Owner{{steering.Claim{Epoch: 9}, there}}}))
			n.Step(0, Flushed(flush))
		},
	} {
		n, b := dialer(3)
		setUp(n, b)
		if d := only[Dialed](t, n.Step(0, aDial)); d.Refused.Code != reason.Moving || d.Dial != aDial {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

// Told that there is no address, it would dial from the host, and its client could never move.
func TestAClientWhoseReportHasNoPlaceYetIsToldToDialAgain(t *testing.T) {
	n, _ := dialer(3)
	earlier := only[Connect](t, n.Step(0, aDial))
	n.Step(0, Opened{Worker: 1, Socket: 2, Flow: theFlow})
	next := Dial{Worker: 1, Socket: 2, Backend: backend}
	if d := only[Dialed](t, n.Step(0, next)); d.Refused.Code != reason.Moving {
		t.Fatalf("it was told %+v", d)
	}
	n.Step(0, Connected{ID: earlier.ID, Failed: reason.Timeout.Because("it is silent")})
	only[Connect](t, n.Step(0, next))
}

// takesPairAfter reports whether a new agent would move a straggler whose leg is in TIME_WAIT, if its worker is so late.
func takesPairAfter(late time.Duration) bool {
	old, _ := withEgress(3)
	local, leg := steering.Route{Kind: steering.Local}, Leg{2, legIn(0)}
	seen := []Observation{{Flow: theFlow, State: Open}, {Flow: leg.Flow, State: TimeWait}}
	n, _ := Recover(Config{Self: old.self, Layout: old.layout, Egress: old.egress}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.Forward, Epoch: 6, Peer: there.Addr}},
		Flows:   map[steering.Flow]steering.Route{theFlow: local, leg.Flow: local},
		Sockets: seen,
	})
	n.Step(late, Observed{Observations: seen})
	n.Step(late, Joined{Worker: 1, Port: vip.Port(), Capacity: 10})
	n.Step(late, Opened{Worker: 1, Socket: 1, Flow: theFlow, Legs: []Leg{leg}})
	n.Step(late, Ready{1})
	return n.sockets[1] != nil && n.movable(n.sockets[1])
}

func TestAStragglerWhoseLegHasEndedCanMoveAfterItsAgentRestarts(t *testing.T) {
	if !takesPairAfter(relinkTimeout / 2) {
		t.Error("the pair has no place")
	}
}

func TestAStragglerWhoseLegHasEndedCanMoveThoughItsWorkerLinksLate(t *testing.T) {
	if !takesPairAfter(2 * relinkTimeout) {
		t.Error("the pair has no place")
	}
}

func TestALegThatIsStillConnectingStaysWithItsClientAndFollowsWithIt(t *testing.T) {
	n, b := dialer(3)
	c := only[Connect](t, n.Step(0, aDial))
	n.Step(0, Observed{Observations: []Observation{{Flow: c.Flow, State: HalfOpen}}})
	if p := leave(t, n, b); len(p.Stragglers) != 2 || n.Status().Stragglers != 1 {
		t.Fatalf("it sent %+v, and has %+v", p, n.Status())
	}
	leg := only[Dialed](t, n.Step(0, Connected{ID: c.ID, Socket: 2})).Leg
	blockers, _ := n.Blockers()
	if s := n.Status(); leg != (Leg{2, c.Flow}) || s.Connections != 1 || s.Stragglers != 1 || blockers[notTaken] != 1 {
		t.Fatalf("with %+v it counts %+v and %v", leg, s, blockers)
	}
	n.Step(0, Tick{})
	if y := onlyGroup[Yield](t, hear(n, n.sources[0].id, Admit{Handoff: 8})); y.Socket != 1 || !slices.Equal(y.Legs, []Leg{leg}) {
		t.Errorf("the follow-up asks for %+v", y)
	}
}

func TestADialTakesAFreeTupleOrElseTheOldestTimeWait(t *testing.T) {
	n, b := dialer(6, Leg{2, legIn(0)})
	n.sendAway(b.add(legIn(1)), there.Addr)
	n.keepEnded(Ended{Flow: legIn(2), For: timeWait / 2})
	n.end(b.add(legIn(3)))
	n.now = reuseAfter
	n.keepEnded(Ended{Flow: legIn(4), For: timeWait})
	for _, row := range []int{5, 2, 3} {
		actions := n.Step(reuseAfter, aDial)
		if c := only[Connect](t, actions); c.Flow != legIn(row) || has[Destroy](actions) != (row == 3) {
			t.Fatalf("want row %d: %+v", row, actions)
		}
	}
	if d := only[Dialed](t, n.Step(reuseAfter, aDial)); d.Refused.Code != reason.Moving {
		t.Errorf("with only a young TIME_WAIT left: %+v", d)
	}
	if c := only[Connect](t, n.Step(2*reuseAfter, aDial)); c.Flow != legIn(4) {
		t.Errorf("once that has aged: %+v", c)
	}
}

func TestADialGivesWayToAConnectionThatAHolderLists(t *testing.T) {
	n, b := dialer(3)
	n.ownAs(b, 6, true)
	c := only[Connect](t, n.Step(0, aDial))
	n.yieldTuple(b, HeldFlow{Flow: c.Flow, State: Open}, there, nil)
	again := only[Connect](t, n.Step(0, Connected{ID: c.ID, Failed: reason.Socket.Because("it was destroyed")}))
	if !c.Unsure || again.Flow == c.Flow || !b.entry(c.Flow).heldBy(there.Addr) {
		t.Errorf("%+v was followed by %+v", c, again)
	}
}

func TestAGroupIsPlacedWholeOrNotAtAll(t *testing.T) {
	for name, legs := range map[string][]Leg{
		"a tuple that is served":        {{4, legIn(1)}},
		"a tuple that is being dialled": {{4, legIn(0)}},
		"another group's socket":        {{2, legIn(2)}},
		"one tuple twice":               {{4, legIn(2)}, {5, legIn(2)}},
	} {
		n, _ := dialer(1, Leg{2, legIn(1)})
		n.Step(0, aDial)
		if n.Step(0, Opened{Worker: 1, Socket: 3, Flow: nthFlow(2), Legs: legs}); n.sockets[3] != nil {
			t.Errorf("with %s, its client would move", name)
		}
	}
}

func TestAGroupThatLosesATupleWaitsUntilItsWorkerHasClosedThatSocket(t *testing.T) {
	n, b := dialer(3, Leg{2, legIn(0)})
	leave(t, n, b)
	n.abandon(b, func(e *entry) bool { return e.flow == theFlow })
	leg := b.entry(legIn(0))
	if n.placeReports(); n.movable(leg) || !leg.live() {
		t.Error("the leg would move without its client, or be lost")
	}
	n.Step(0, Closed{1, 1})
	if n.placeReports(); !n.movable(leg) || leg.service() != vip {
		t.Error("the leg never follows its bucket")
	}
}

// offerGroup returns what a Prepare for theFlow and its legs leads to.
func offerGroup(t *testing.T, n *Node, legs int) (ID, []Action) {
	c := Conn{Flow: theFlow, Epoch: 1}
	for row := range legs {
		c.Legs = append(c.Legs, legIn(row))
	}
	id := only[Message](t, hear(n, 1, Offer{Claims: []steering.Claim{{Epoch: 6}}})).Body.(Admit).Handoff
	return id, hear(n, id, Prepare{Conns: []Conn{c}})
}

func TestATargetRefusesAllOfAGroupThatLosesALeg(t *testing.T) {
	n, b := withEgress(3)
	id, _ := offerGroup(t, n, 1)
	adopt := onlyGroup[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1, Legs: []SocketID{2}}}}))
	n.Step(0, Closed{1, 2})
	actions := n.Step(time.Millisecond, Answered{Loan: adopt.Loan})
	if len(only[Message](t, actions).Body.(Vote).Refused) != 1 || len(only[Destroy](t, actions).Flows) != 2 ||
		!b.entry(theFlow).heldBy(there.Addr) || !b.entry(legIn(0)).heldBy(there.Addr) {
		t.Errorf("it did %+v", actions)
	}
}

func TestATargetRefusesAGroupOfTooManyLegs(t *testing.T) {
	n, _ := withEgress(3)
	if _, actions := offerGroup(t, n, MaxLegs+1); has[Restore](actions) {
		t.Error("it restores them")
	}
}

func TestADryRunNeedsRoomForEachSocketAndNamesAGroupOnce(t *testing.T) {
	n, _ := dialer(3, Leg{2, legIn(0)})
	if inv := n.Inventory(nil, nil); len(inv.ByPort) != 1 || inv.ByPort[vip.Port()] != 2 {
		t.Errorf("it needs room for %v", inv.ByPort)
	}
	why := reason.Socket.Because("it has a key")
	if inv := n.Inventory(nil, map[steering.Flow]reason.Reason{legIn(0): why}); len(inv.Obstacles) != 1 || inv.Obstacles[theFlow].Why != why {
		t.Errorf("a leg that cannot move gives %v", inv.Obstacles)
	}
}

func TestAWorkerThatKnowsNoLegsIsOfferedNoGroup(t *testing.T) {
	n, _ := dialer(3, Leg{2, legIn(0)})
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: legIn(1), Service: vip})
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 1 << 20, NoLegs: true})
	n.Step(0, Ready{Worker: 2})
	p := picker{Node: n}
	if w := p.next(kind{service: vip}, 1); w.id != 2 {
		t.Errorf("a client alone goes to worker %d", w.id)
	}
	for _, e := range []*entry{n.sockets[1], n.sockets[3]} {
		if n.roomiest(e.kind()).id != 1 || p.next(e.group.report().kind(), len(e.group.members)).id != 1 {
			t.Errorf("it is offered the group of socket %d", e.socket)
		}
	}
}

// A new agent learns of the client from the kernel, and of a leg that has ended only from the worker.
func TestAGroupWithAnEndedLegIsPlacedThoughItsBucketLeftBeforeItWasReported(t *testing.T) {
	n, b := withEgress(3)
	n.own(b, 5)
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}})
	if p := leave(t, n, b); len(p.Stragglers) != 1 {
		t.Fatalf("it sent %+v", p)
	}
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow, Legs: []Leg{{2, legIn(0)}}})
	if n.Step(0, Tick{}); n.sockets[1] == nil {
		t.Error("its client is never asked to move")
	}
	if b.entry(legIn(0)).route != (steering.Route{}) {
		t.Error("a SYN could be answered here, for a tuple that the owner does not forward")
	}
	n.Step(0, Closed{Worker: 1, Socket: 2})
	if n.Step(0, Tick{}); n.sockets[1] == nil {
		t.Error("closing the leg has not freed its client")
	}
}

// followPair offers n, which lists only the client, a pair whose leg has ended. It returns the vote.
func followPair(t *testing.T, n *Node, b *bucket) Vote {
	n.sendAway(b.add(theFlow), there.Addr)
	id := only[Message](t, hear(n, 1, Offer{FollowUp: true, Claims: []steering.Claim{{}}})).Body.(Admit).Handoff
	restored := Restored{Handoff: id}
	for range only[Restore](t, hear(n, id, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1, Legs: []steering.Flow{legIn(0)}}}})).Conns {
		restored.Results = append(restored.Results, Result{Socket: 1, Legs: []SocketID{2}})
	}
	actions := append(slices.Clone(n.Step(0, restored)), n.Step(0, Answered{Loan: Loan{id, 1, 1}})...)
	hear(n, id, Decision{Commit: true})
	return only[Message](t, actions).Body.(Vote)
}

func TestAnOwnerTakesAPairThoughItListsOnlyTheClient(t *testing.T) {
	n, b := withEgress(3)
	n.own(b, 5)
	if v := followPair(t, n, b); len(v.Refused) > 0 || len(n.sockets) != 2 || n.flowRoutes > 0 {
		t.Errorf("it voted %+v, and has %d sockets and %d routes", v, len(n.sockets), n.flowRoutes)
	}
}

func TestAPairWhoseEndedLegsTupleIsInUseAgainHarmsNobody(t *testing.T) {
	bug := testkit.KnownBug(t, "L35g")
	n, b := withEgress(3)
	n.own(b, 5)
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: nthFlow(2), Legs: []Leg{{4, legIn(0)}}})
	if v := followPair(t, n, b); len(v.Refused) > 0 {
		bug.Errorf("the pair has to wait: %v", v.Refused)
	}
	if !b.entry(theFlow).heldBy(there.Addr) || b.entry(legIn(0)).socket != 4 {
		t.Error("one of the two pairs has lost its place")
	}
}
