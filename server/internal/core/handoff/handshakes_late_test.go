package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// leaveForgetting has a flood push theFlow's handshake out. Its bucket then leaves at 3 s, at epoch 6.
func leaveForgetting(t *testing.T) (n *Node, b *bucket, actions []Action) {
	const now = 3 * time.Second
	n, b = owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	for len(b.entries) < maxBucketFlows {
		b.add(nthFlow(1000 + len(b.entries)))
	}
	n.makeRoom(b)
	n.forget(b, func(e *entry) bool { return e.flow != theFlow }) // the flood's own would only be in the way
	for _, ev := range []Event{admitAt(n, now, b), Listed{}, Flushed{7}, Dumped{Handoff: 7}, from(there, 7, Vote{}), from(there, 7, Ack{})} {
		actions = append(actions, n.Step(now, ev)...)
	}
	if b.route.Kind != steering.Forward {
		t.Fatalf("it has not left: %+v", actions)
	}
	return n, b, actions
}

// askList returns what n does about a List, on a kernel that has a socket for every flow.
func askList(n *Node, now time.Duration, owner steering.Peer, b steering.Bucket, epoch steering.Epoch) []Action {
	return step(n, now, Open, from(owner, 1, List{Claim: steering.Claim{Bucket: b, Epoch: epoch}}))
}

func bodies[B Body](actions []Action) (found []B) {
	for _, action := range actions {
		if m, ok := action.(Message); ok {
			if body, ok := m.Body.(B); ok {
				found = append(found, body)
			}
		}
	}
	return found
}

func TestAHandshakeThatAFloodPushedOutIsAwaited(t *testing.T) {
	n, b, actions := leaveForgetting(t)
	if quiet := bodies[Prepare](actions)[0].Quiet; len(quiet) != 1 || !slices.Contains(quiet[0].Holders, here) {
		t.Errorf("the target is not told to wait for this gateway: %+v", quiet)
	}
	if waits := actionsOf[AwaitLatecomers](actions); len(waits) != 1 || waits[0].Bucket != b.id || waits[0].Epoch != 6 || waits[0].Until != handshakeTimeout {
		t.Errorf("the gate is not told to wait: %+v", actions)
	}
	const last = handshakeTimeout - time.Millisecond
	n.Step(last, Tick{})
	if h, _ := n.Holdings(); has[Message](askList(n, last, there, b.id, 6)) || n.Status().Stragglers == 0 || len(h.WithStragglers) == 0 {
		t.Error("the owner, a drain or a successor would not wait for it")
	}
	if has[SetFlow](n.Step(last, Handshake{Flow: theFlow})) {
		t.Error("a repeated SYN-ACK, as of any SYN of the flood, got a route")
	}
	if !slices.Contains(n.Step(last, Handshake{Flow: theFlow, Cookie: true}), keptHere) {
		t.Error("it finished in time, and is not kept")
	}
	n.pin(b.add(nthFlow(1000))) // as one that the Prepare named
	if held := bodies[Held](askList(n, handshakeTimeout, there, b.id, 6)); len(held) != 1 || len(held[0].Flows) != 1 {
		t.Errorf("the owner is told %+v", held)
	}
}

func TestTheWaitForLatecomersEnds(t *testing.T) {
	for how, end := range map[string]func(*Node, *bucket){
		"with the list":    func(n *Node, b *bucket) { askList(n, handshakeTimeout, there, b.id, 6) },
		"if nobody asks":   func(n *Node, _ *bucket) { n.Step(handshakeTimeout+ownerSilence, Tick{}) },
		"with a successor": func(n *Node, b *bucket) { askList(n, handshakeTimeout, elsewhere, b.id, 6) },
	} {
		n, b, _ := leaveForgetting(t)
		end(n, b)
		if has[SetFlow](n.Step(n.now, Handshake{Flow: theFlow, Cookie: true})) || n.Status().Stragglers > 0 {
			t.Errorf("it does not end %s", how)
		}
	}
}

func TestAForgottenHandshakeIsNotTakenForItsTuplesLastConnection(t *testing.T) {
	n, b := owner()
	b.add(theFlow) // it ended while the bucket was busy
	n.Step(0, Missed{})
	if !slices.Contains(withQueued(n, 0, admitAt(n, 0, b)), keptHere) {
		t.Error("it is left in its accept queue, to be reset")
	}
}

func TestAFloodsBucketsAreRecalledInTurn(t *testing.T) {
	const buckets = 4096
	n := ownerOfAll(buckets)
	for i, b := range n.met.inOrder() {
		n.sendAway(b.add(nthFlow(1000+i)), there.Addr)
	}
	recalled := map[steering.Bucket]bool{}
	for tick := range time.Duration(16) { // of an agent so slow that all are due at each
		recalls := bodies[Recall](n.Step(tick*recallInterval, Tick{}))
		if len(recalls) > minRecalls {
			t.Fatalf("%d at once", len(recalls))
		}
		for _, r := range recalls {
			recalled[r.Claim.Bucket] = true
		}
	}
	if len(recalled) != buckets {
		t.Errorf("only %d had a turn", len(recalled))
	}
}

// arriveAwaited returns a Node that has just got theFlow's bucket from there, which awaits latecomers.
func arriveAwaited(t *testing.T) (*Node, *bucket) { return arriveAwaitedBy(t, there) }

func arriveAwaitedBy(t *testing.T, holder steering.Peer) (*Node, *bucket) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	arriving(n, Prepare{Quiet: []Quiet{{b.id, []steering.Peer{holder}}}})
	n.Step(0, from(there, n.targets[0].id, Decision{Commit: true}))
	stored(n)
	n.Step(0, Tick{})
	if !b.free() || !b.route.Quiet {
		t.Fatalf("its route is %+v", b.route)
	}
	return n, b
}

func TestABucketsNextOwnerWaitsForASourceThatAwaitsLatecomers(t *testing.T) {
	n, b := arriveAwaited(t)
	n.Step(0, Intend{Moves: []Move{{b.id, elsewhere}}})
	stored(n)
	n.Step(0, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	n.Step(0, from(elsewhere, n.sourceOf(b).id, Admit{Handoff: 7}))
	n.Step(0, Flushed{7})
	if quiet := bodies[Prepare](n.Step(0, Dumped{Handoff: 7}))[0].Quiet; len(quiet) != 1 || !slices.Contains(quiet[0].Holders, there) {
		t.Errorf("it is told to wait for %+v", quiet)
	}
}

func TestAHandshakeKeepsABucketWhoseSourceNeverAnswers(t *testing.T) {
	n, b := arriveAwaited(t)
	n.Step(time.Minute, Handshake{Flow: theFlow})
	n.Step(time.Minute, Intend{Moves: []Move{{b.id, elsewhere}}})
	stored(n)
	if n.Step(time.Minute, Start{Request: 1, Buckets: []steering.Bucket{b.id}}); len(n.sources) > 0 {
		t.Error("it moves on, and would take the tuple's packets from a latecomer")
	}
}

func TestSYNsForALatecomersTupleCannotHoldUpItsGatewaysDrain(t *testing.T) {
	n, b := arriveAwaited(t)
	for now := handshakeTimeout; now <= 2*handshakeTimeout; now += time.Second {
		if !b.route.Quiet {
			t.Fatalf("at %v the handshake has not had its time", now)
		}
		n.Step(now, Handshake{Flow: theFlow, At: now})
		step(n, now, HalfOpen, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open, Age: now}}}))
		n.Step(now, Handshake{Flow: theFlow, At: now})
	}
	if b.route.Quiet || !b.entry(theFlow).heldBy(there.Addr) {
		t.Errorf("the list is not taken, so every follow-up is refused: %+v", b.route)
	}
}

func TestAVerdictOnAnEmptyTupleDoesNotEndAConnectionThatAFloodHid(t *testing.T) {
	for _, repeats := range []int{0, 1} {
		n, b := owner()
		n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
		n.pin(b.entry(theFlow))
		n.forward(b, there.Addr, 6)
		verdict := List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}}
		first := from(there, 1, verdict) // so that it is sealed, which stops no cookie
		step(n, 0, NoSocket, first)
		n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		for range repeats {
			step(n, 0, Open, first)
		}
		if has[Destroy](step(n, 0, Open, from(there, 2, verdict))) {
			t.Fatalf("with %d repeats of the first question, a client that was acknowledged is ended", repeats)
		}
		if !has[Destroy](step(n, 0, Open, from(there, 3, verdict))) {
			t.Error("it outlived a verdict on itself")
		}
	}
}

func TestANewAgentGoesOnAwaitingLatecomers(t *testing.T) {
	const now = 4 * time.Second
	old, b, _ := leaveForgetting(t)
	for name, c := range map[string]struct {
		waits           map[steering.Bucket]time.Duration
		resumed, listed bool
	}{
		"in time": {map[steering.Bucket]time.Duration{b.id: handshakeTimeout}, true, false},
		"over":    {map[steering.Bucket]time.Duration{b.id: now}, true, true},
		"stopped": {nil, false, true},
	} {
		n, actions := Recover(Config{Self: here, Layout: old.layout}, now, Leftovers{
			Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
			Awaited: c.waits,
			Sockets: []Observation{{Flow: theFlow, State: Open}}, // it finished while there was no agent
		})
		kept := slices.Contains(actions, keptHere)
		if listed := has[Message](askList(n, now, there, b.id, 6)); kept != c.resumed || listed != c.listed {
			t.Errorf("with a wait that is %s, the latecomer is kept: %v, and the owner is answered: %v", name, kept, listed)
		}
		if held := bodies[Held](askList(n, handshakeTimeout, there, b.id, 6)); c.resumed && (len(held) != 1 || len(held[0].Flows) != 1) {
			t.Errorf("the owner is told %+v", held)
		}
	}
}

func TestAForgottenHandshakeIsAwaitedThoughItsBucketFailsOver(t *testing.T) {
	t.Parallel()
	n, b, _ := leaveForgetting(t)
	if has[Message](askList(n, 4*time.Second, elsewhere, b.id, 7)) {
		t.Error("after 4 s its bucket's next owner is told that nothing is left, so its last ACK will draw a reset")
	}
}

// Its owner has claimed it again, at a higher epoch.
func TestAForgottenHandshakeIsAwaitedThoughTheStoreIsLost(t *testing.T) {
	t.Parallel()
	n, b, _ := leaveForgetting(t)
	if has[Message](askList(n, 4*time.Second, there, b.id, 1030)) {
		t.Error("after 4 s its bucket's owner is told that nothing is left, so its last ACK will draw a reset")
	}
}

func TestAForgottenHandshakeIsAwaitedThoughItsBucketIsCeded(t *testing.T) {
	n, b := owner()
	n.sendAway(b.add(neighbour(n)), elsewhere.Addr)
	n.Step(0, Missed{})
	n.Step(0, Superseded{By: []Owner{{Claim: steering.Claim{Bucket: b.id, Epoch: 6}, Peer: there}}})
	n.Step(0, Listed{})
	waits := actionsOf[AwaitLatecomers](n.Step(0, Flushed{n.ceding.id}))
	if len(waits) != 1 || waits[0].Epoch != 6 || !slices.Equal(waits[0].Taken, []steering.Flow{neighbour(n)}) {
		t.Errorf("the gate is told %+v", waits)
	}
	if has[Message](askList(n, time.Second, there, b.id, 6)) {
		t.Error("the successor is told that nothing is left")
	}
}
