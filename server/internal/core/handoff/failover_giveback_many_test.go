package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// owing returns a Node that has stored its intent to give so many buckets back to each of some gateways.
func owing(each int, to ...steering.Peer) *Node {
	n := newNode(0)
	n.layout.Buckets = 1 << 16
	for i := range each * len(to) {
		b := n.bucket(steering.Bucket(i))
		n.own(b, 5)
		n.Step(0, from(to[i/each], 0, Held{Claim: b.claim(), Reclaim: true}))
	}
	n.Step(0, Tick{})
	stored(n)
	return n
}

// acceptLatest commits the last handoff that n has offered, which has no connections.
func acceptLatest(n *Node) {
	s, id := n.sources[len(n.sources)-1], n.newID()
	for _, ev := range []Event{from(s.peer, s.id, Admit{Handoff: id}), Flushed{id}, Dumped{Handoff: id}, from(s.peer, id, Vote{})} {
		n.Step(n.now, ev)
	}
}

// giveBackFor has every offer accepted, but those to the gateway that refuses. None is acknowledged. It returns how many buckets went.
func giveBackFor(n *Node, d time.Duration, refuses steering.Peer) int {
	before := n.ownedCount
	for now := retryInterval; now < retryInterval+d; now += briskTick {
		n.Step(now, Published{n.publishing.version})
		if n.Step(now, Tick{}); n.running(ordered) == 0 {
			continue
		} else if s := n.sources[len(n.sources)-1]; s.peer == refuses {
			n.Step(now, from(s.peer, s.id, Refuse{Reason: reason.Busy.Because("not now")}))
		} else {
			acceptLatest(n)
		}
	}
	return before - n.ownedCount
}

func TestGivingBackGoesOnWhileItMakesProgress(t *testing.T) {
	const late = giveBackTimeout - time.Second
	n := owing(2, there, elsewhere)
	n.Step(late, Start{Buckets: []steering.Bucket{0}})
	if acceptLatest(n); n.bucket(0).owned() {
		t.Fatal("the first did not go back")
	}
	if n.Step(late+2*time.Second, Tick{}); n.bucket(1).owedTo != there {
		t.Error("it gave the second up 2 s after the first had gone back")
	}
	if n.owes(n.bucket(2)) {
		t.Error("it goes on offering a bucket to a gateway that has taken none")
	}
	if n.Step(late+giveBackTimeout, Tick{}); n.owes(n.bucket(1)) {
		t.Error("it never gives the second up")
	}
}

func TestAGatewayWaitsForItsBucketsWhileTheyKeepComingBack(t *testing.T) {
	for first, want := range map[time.Duration]bool{giveBackTimeout - time.Second: true, giveBackTimeout + time.Second: false} {
		n := newNode(0)
		for b := range steering.Bucket(2) {
			n.own(n.bucket(b), 1)
		}
		n.Step(0, supersededIn(2))
		n.Step(0, Flushed{n.ceding.id})
		n.Step(first, from(there, 1, Offer{Claims: []steering.Claim{{Bucket: 0, Epoch: 9}}}))
		id := n.targets[0].id
		for _, ev := range []Event{from(there, id, Prepare{}), Restored{Handoff: id}, from(there, id, Decision{Commit: true})} {
			n.Step(first, ev)
		}
		if n.Step(first+2*time.Second, Tick{}); !n.bucket(0).owned() || n.awaitsReturn(n.bucket(1)) != want {
			t.Errorf("the first came back after %v, and waiting for the second is not %t", first, want)
		}
		if n.Step(first+giveBackTimeout, Tick{}); n.awaitsReturn(n.bucket(1)) {
			t.Error("its clients never follow the second")
		}
	}
}

func TestEmptyBucketsGoBackWithNoPauseUntilTooManyWaitForTheStore(t *testing.T) {
	if gone, want := giveBackFor(owing(10_000, there), retryInterval, elsewhere), int(retryInterval/briskTick)*giveBackWeight; gone != want {
		t.Errorf("%d went in one round, and not %d", gone, want)
	}
	const rounds = 10
	if gone := giveBackFor(owing(20_000, there), rounds*retryInterval, elsewhere); gone > (giveBackHandoffs+rounds)*giveBackWeight {
		t.Errorf("%d went with no Ack", gone)
	}
}

func TestARoundOfGivingBackMovesFewConnections(t *testing.T) {
	n := owing(10_000, there)
	n.Step(retryInterval, Tick{})
	s := n.sources[0]
	if s.scope.decided(s, Decided{Outcome: Committed, Moved: giveBackConns}); has[Message](n.Step(retryInterval+briskTick, Tick{})) {
		t.Error("it offers more at once")
	}
}

func TestNoGatewayWaitsForAnotherToTakeItsBucketsBack(t *testing.T) {
	for _, refuses := range []steering.Peer{there, elsewhere} {
		if gone := giveBackFor(owing(4*giveBackWeight, there, elsewhere), 8*retryInterval, refuses); gone != 4*giveBackWeight {
			t.Errorf("%v refuses, and the other has %d back", refuses, gone)
		}
	}
}

func TestGivingBackWeighsTheRoutesThatItUndoes(t *testing.T) {
	const each = 100
	n := owing(giveBackWeight, there)
	for i, b := range n.giving.buckets {
		for j := range each {
			n.sendAway(b.add(nthFlow(1+i*each+j)), there.Addr)
		}
	}
	n.Step(retryInterval, Tick{})
	if routes := len(entriesOf(n.sources[0].parts)); routes > 2*giveBackWeight*steering.WritesPerConn {
		t.Errorf("one handoff has %d", routes)
	}
}
