package handoff

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A smallGate is a Node whose map of flows has twelve places.
type smallGate struct {
	*Node
	t    *testing.T
	sent []Message
}

var fewRoutes = RouteBounds{Map: 12, Margin: 3}

func newSmallGate(t *testing.T, r Leftovers) *smallGate {
	config := Config{Self: here, Layout: steering.Layout{VIPs: []netip.Addr{vip.Addr()}, Buckets: 256}, Routes: fewRoutes}
	n, _ := Recover(config, 0, r)
	g := &smallGate{Node: n, t: t}
	g.step(Joined{Worker: 1, Port: vip.Port(), Capacity: 1 << 16}, Ready{Worker: 1})
	return g
}

// step answers each Flush and Look, and fails the test on a write that the map would refuse.
func (g *smallGate) step(events ...Event) {
	g.t.Helper()
	for ; len(events) > 0; events = events[1:] {
		for _, action := range g.Step(g.now, events[0]) {
			switch a := action.(type) {
			case Flush:
				events = slices.Insert(events, 1, Event(Flushed(a)))
			case Look:
				events = slices.Insert(events, 1, Event(Observed{}))
			case Message:
				g.sent = append(g.sent, a)
			}
		}
		if g.flowRoutes > fewRoutes.Map {
			g.t.Fatalf("%d routes after %T", g.flowRoutes, events[0])
		}
	}
}

func (g *smallGate) flowsIn(b steering.Bucket, count int) (flows []steering.Flow) {
	for i := 1; len(flows) < count; i++ {
		if g.layout.Bucket(nthFlow(i)) == b {
			flows = append(flows, nthFlow(i))
		}
	}
	return flows
}

func (g *smallGate) serve(flows ...steering.Flow) {
	for _, f := range flows {
		g.step(Opened{Worker: 1, Socket: SocketID(f.Client.Port()), Flow: f})
	}
}

// giveBack has there hand a ceded bucket over, with nothing of its own.
func (g *smallGate) giveBack(b steering.Bucket) {
	g.t.Helper()
	g.step(from(there, ID(b)+1, Offer{Claims: []steering.Claim{{Bucket: b, Epoch: 3}}}))
	admit, admitted := g.sent[len(g.sent)-1].Body.(Admit)
	if !admitted {
		g.t.Fatalf("bucket %d: %+v", b, g.sent[len(g.sent)-1])
	}
	var p Prepare
	for _, e := range g.bucket(b).entries {
		p.Stragglers = append(p.Stragglers, Straggler{Flow: e.flow, Holder: here.Addr})
	}
	g.step(from(there, admit.Handoff, p), Restored{Handoff: admit.Handoff}, from(there, admit.Handoff, Decision{Commit: true}))
	if stored(g.Node); !g.bucket(b).owned() {
		g.t.Fatalf("bucket %d did not come back: %+v", b, g.sent[len(g.sent)-1])
	}
}

func supersededIn(buckets steering.Bucket) (s Superseded) {
	for b := range buckets {
		s.By = append(s.By, Owner{steering.Claim{Bucket: b, Epoch: 2}, there})
	}
	return s
}

func TestAGatewayWithMoreFlowsThanRoutesCedesInParts(t *testing.T) {
	const buckets = 10
	for name, fill := range map[string]func(*smallGate, steering.Flow){
		"connections": func(g *smallGate, f steering.Flow) { g.serve(f) },
		"TIME_WAITs": func(g *smallGate, f steering.Flow) {
			g.step(Observed{Observations: []Observation{{Flow: f, State: TimeWait}}})
		},
		"TIME_WAITs that it took over": func(g *smallGate, f steering.Flow) { g.keepEnded(Ended{Flow: f, For: time.Minute}) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newSmallGate(t, Leftovers{})
			for b := range steering.Bucket(buckets) {
				g.own(g.bucket(b), 1)
				for _, f := range g.flowsIn(b, 3) {
					fill(g, f)
				}
			}
			all := supersededIn(buckets)
			for round := 0; slices.ContainsFunc(all.By, g.Behind); round++ {
				if round == buckets {
					t.Fatal("it makes no progress")
				}
				g.sent = nil
				g.step(all, all, all)
				if g.spareRoutes(forStragglers) < 0 {
					t.Fatalf("its %d routes leave no room for a list", g.flowRoutes)
				}
				asked := slices.ContainsFunc(g.sent, func(m Message) bool { held, is := m.Body.(Held); return is && m.ID == 0 && !held.Reclaim })
				if !asked && slices.ContainsFunc(all.By, g.Behind) {
					t.Fatal("its successor would wait for it to cede the rest")
				}
				for b := range steering.Bucket(buckets) {
					if g.bucket(b).ceded {
						if got := g.bucket(b).tally.pinned; got != 3 {
							t.Fatalf("bucket %d has %d stragglers", b, got)
						}
						g.giveBack(b)
					}
				}
			}
		})
	}
}

// Those may be able to follow their bucket only once the gateway has returned, and has raised its claim.
func TestACessionDoesNotWaitForAnotherBucketsStragglers(t *testing.T) {
	g := newSmallGate(t, Leftovers{})
	lost, kept := g.bucket(0), g.bucket(1)
	g.own(lost, 1)
	g.own(kept, 1)
	g.serve(g.flowsIn(0, 3)...)
	for _, f := range g.flowsIn(1, 5) {
		g.sendAway(kept.add(f), there.Addr)
	}
	if g.step(supersededIn(1)); lost.owned() {
		t.Errorf("it has not ceded, with %d routes of %d in use", g.flowRoutes, fewRoutes.Map)
	}
}

func TestABucketThatOutgrowsTheMapAsItIsHeldStays(t *testing.T) {
	for name, hold := range map[string]func(*smallGate, *bucket) ID{
		"a cession": func(g *smallGate, _ *bucket) ID { g.Step(0, supersededIn(1)); return g.ceding.id },
		"a handoff": func(g *smallGate, b *bucket) ID { answer(g.Node, offered(g.Node, b), Admit{Handoff: 7}); return 7 },
	} {
		g := newSmallGate(t, Leftovers{})
		b := g.bucket(0)
		g.own(b, 1)
		id := hold(g, b)
		for _, f := range g.flowsIn(0, fewRoutes.Map+1) {
			g.step(Handshake{Flow: f})
		}
		if g.step(Flushed{id}); !b.free() || len(b.entries) != fewRoutes.Map+1 {
			t.Errorf("%s left the route %+v, and %d flows", name, b.route, len(b.entries))
		}
	}
}

func TestASuccessorLeavesAListThatItHasNoRoomFor(t *testing.T) {
	g := newSmallGate(t, Leftovers{})
	holders := Holders{Of: map[steering.Bucket][]steering.Peer{}}
	for b := range steering.Bucket(5) {
		g.step(Inherit{Claims: []steering.Claim{{Bucket: b, Epoch: 2}}})
		holders.Of[b] = []steering.Peer{there}
	}
	g.step(holders, Tick{})
	list := func(b *bucket) {
		held := Held{Claim: b.claim()}
		for _, f := range g.flowsIn(b.id, 3) {
			held.Flows = append(held.Flows, HeldFlow{Flow: f, State: Open})
		}
		g.step(from(there, b.listID, held))
	}
	for b := range steering.Bucket(5) {
		if list(g.bucket(b)); g.bucket(b).route.Quiet != (b >= 3) {
			t.Errorf("bucket %d has the route %+v", b, g.bucket(b).route)
		}
	}
	g.forget(g.bucket(0), func(*entry) bool { return true }) // as giving it back does
	if list(g.bucket(3)); g.bucket(3).route.Quiet {
		t.Error("it did not take the list once it had room")
	}
}

func TestAReturningHolderIsAskedOnceItSaysThatItCedesInParts(t *testing.T) {
	n, b := successor(0)
	asks := func() bool { return has[Message](n.Step(n.now+recallInterval, Tick{})) }
	returning := Liveness{Returning: []netip.Addr{there.Addr}}
	if n.Step(0, returning); asks() {
		t.Error("it asked one that cannot answer")
	}
	n.Step(n.now, from(there, 0, Held{Claim: b.claim()}))
	if n.Step(n.now, returning); !asks() {
		t.Error("each waits for the other")
	}
	n.Step(n.now, Liveness{})
	if n.Step(n.now, returning); asks() {
		t.Error("that still counts at the holder's next return")
	}
}

// An agent of the last release filled the map in the middle of a cession, and ended.
func TestAnAgentStartsFromAFullMap(t *testing.T) {
	const buckets, ceded = 6, 4
	left := Leftovers{
		Buckets: map[steering.Bucket]steering.Route{}, Flows: map[steering.Flow]steering.Route{},
		Records: map[steering.Slot]steering.Record{1: {Phase: steering.Holding, ID: 7, Peer: there}},
	}
	g := newSmallGate(t, Leftovers{})
	for b := range steering.Bucket(buckets) {
		left.Buckets[b] = steering.Route{Kind: steering.InHandoff, Epoch: 1, Slot: 1}
		for _, f := range g.flowsIn(b, 3) {
			if left.Sockets = append(left.Sockets, Observation{Flow: f, State: Open}); b < ceded {
				left.Buckets[b] = steering.Route{Kind: steering.Forward, Epoch: 2, Peer: there.Addr, Ceded: true}
				left.Flows[f] = steering.Route{Kind: steering.Local}
			}
		}
	}
	g = newSmallGate(t, left)
	if g.step(supersededIn(buckets)); !g.bucket(ceded).free() {
		t.Fatalf("a bucket that it has no room to cede has the route %+v", g.bucket(ceded).route)
	}
	for b := range steering.Bucket(ceded) {
		g.giveBack(b)
	}
	if g.step(supersededIn(buckets), supersededIn(buckets)); slices.ContainsFunc(supersededIn(buckets).By, g.Behind) {
		t.Error("it did not go on once it had room")
	}
}

func TestTheNextOwnerOfACededBucketIsToldToAskToo(t *testing.T) {
	g := newSmallGate(t, Leftovers{})
	for b := range steering.Bucket(2) {
		g.own(g.bucket(b), 1)
		g.serve(g.flowsIn(b, 6)...)
	}
	if g.step(supersededIn(2)); !slices.Contains(g.Buckets(), 0) {
		t.Fatal("it would never learn that the first has died")
	}
	g.step(Superseded{By: []Owner{{steering.Claim{Bucket: 0, Epoch: 3}, elsewhere}}})
	if last := g.sent[len(g.sent)-1]; last.To.Addr != elsewhere.Addr {
		t.Errorf("its last message was %+v", last)
	}
}

// The holder sends its stragglers to the bucket's new owner, so no follow-up would ever free these routes.
func TestASuccessorThatIsFullOfAHoldersRoutesCanCede(t *testing.T) {
	g := newSmallGate(t, Leftovers{})
	for id := range steering.Bucket(3) {
		b, flows := g.bucket(id), g.flowsIn(id, 4)
		g.own(b, 1)
		g.serve(flows[0])
		for _, f := range flows[1:] {
			g.sendAway(b.add(f), elsewhere.Addr)
		}
	}
	if g.step(supersededIn(3), supersededIn(3)); slices.ContainsFunc(supersededIn(3).By, g.Behind) {
		t.Errorf("it waits, with %d routes", g.flowRoutes)
	}
}

func TestAHolderListsOnlySoMuchBetweenTicks(t *testing.T) {
	n := newNode(0)
	for i := range 4 * maxListed {
		b := n.bucketOf(nthFlow(i + 1))
		b.ceded = true
		n.pin(b.add(nthFlow(i + 1)))
	}
	unanswered, ticks := supersededIn(steering.Bucket(n.layout.Buckets)).By, 0
	for ; len(unanswered) > 0 && ticks < 10; ticks++ {
		unanswered = slices.DeleteFunc(unanswered, func(o Owner) bool {
			return has[Message](step(n, 0, NoSocket, from(there, 1, List{Claim: o.Claim})))
		})
		n.Step(0, Tick{})
	}
	if ticks != 4 {
		t.Errorf("it took %d ticks, and left %d lists", ticks, len(unanswered))
	}
}

func TestATargetRefusesMoreHandshakesThanItsGateCanKeep(t *testing.T) {
	n, b := owner()
	n.sendAway(b.add(theFlow), there.Addr)
	admit := answer(n, 1, Offer{FollowUp: true, Claims: []steering.Claim{{Bucket: b.id}}}).(Admit)
	n.roomForOpenings = func() int { return 1 - maxOpenings }
	expectRefusal(t, answer(n, admit.Handoff, Prepare{Openings: []steering.Opening{theOpening, theOpening}}), "no room for more handshakes")
}

func TestACessionOfEmptyBucketsGoesInPartsToo(t *testing.T) {
	g := newSmallGate(t, Leftovers{})
	for b := range steering.Bucket(10) {
		g.own(g.bucket(b), 1)
	}
	if g.step(supersededIn(10)); g.ownedCount != 10-fewRoutes.Margin {
		t.Errorf("one step left %d buckets", g.ownedCount)
	}
}
