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
	if !slices.Contains(actions, Action(AwaitLatecomers{b.id, 6, handshakeTimeout})) {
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
		"with a successor": func(n *Node, b *bucket) { askList(n, n.now, elsewhere, b.id, 6) },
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
	for i, b := range n.met {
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
