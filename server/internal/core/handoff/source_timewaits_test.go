package handoff

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// endIn adds so many TIME_WAITs to b.
func endIn(n *Node, b *bucket, count int) (flows []steering.Flow) {
	for i := 1; len(flows) < count; i++ {
		if f := nthFlow(i); n.layout.Bucket(f) == b.id && b.entry(f) == nil && f != theFlow {
			n.end(b.add(f))
			flows = append(flows, f)
		}
	}
	return flows
}

func destroyed(actions []Action) (count int) {
	for _, a := range actions {
		d, _ := a.(Destroy)
		count += len(d.Flows)
	}
	return count
}

// commitBesideAnother commits b, as handoff 7, while this gateway is the target of another. It returns how many sockets that destroys.
func commitBesideAnother(n *Node, b *bucket) int { return commitOffer(n, offered(n, b), b) }

func commitOffer(n *Node, id ID, b *bucket) int {
	offer(n, b.id^1, 1)
	hear(n, id, Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	return destroyed(hear(n, 7, Vote{}))
}

func TestTimeWaitsGoAFewAtATimeWhileClientsMayBeFrozen(t *testing.T) {
	n, b := owner()
	endIn(n, b, fewTimeWaits+manyTimeWaits+1)
	if count := commitBesideAnother(n, b) + destroyed(hear(n, 7, Ack{})) + destroyed(n.Step(0, Tick{})); count != fewTimeWaits {
		t.Fatalf("%d went by the first tick", count)
	}
	hear(n, n.targets[0].id, Decision{})
	if count := destroyed(n.Step(0, Tick{})); count != manyTimeWaits || !b.busy {
		t.Fatalf("%d went with nobody frozen, and the bucket may return: %t", count, !b.busy)
	}
	if count := destroyed(n.Step(0, Tick{})); count != 1 || b.busy {
		t.Errorf("%d went last, and the handoff is over: %t", count, !b.busy)
	}
}

func TestNoTimeWaitIsLeftInABucketThatIsInheritedBack(t *testing.T) {
	n, b := owner()
	flows := endIn(n, b, 2*fewTimeWaits)
	commitBesideAnother(n, b)
	if count := destroyed(n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})); count != len(flows) || !b.owned() {
		t.Errorf("%d went, and it has the bucket: %t", count, b.owned())
	}
}

func TestLatecomersDoNotWaitForTimeWaitsToGo(t *testing.T) {
	n, b := owner()
	flows := endIn(n, b, 2*manyTimeWaits)
	b.lateUntil = handshakeTimeout
	if count := commitBesideAnother(n, b); count != len(flows) {
		t.Errorf("only %d went with the commit", count)
	}
}

func TestOnlySoManyTimeWaitsWait(t *testing.T) {
	n, b := owner()
	flows := endIn(n, b, 2*fewTimeWaits)
	id := offered(n, b)
	n.sources = append(n.sources, &source{Node: n, scope: buckets{}, state: closing, timeWaits: make([]steering.Flow, maxTimeWaits)})
	if count := commitOffer(n, id, b); count != len(flows) {
		t.Errorf("only %d went with the commit", count)
	}
}

// After a flood, a handoff asks the kernel for every socket while its clients are frozen.
func TestEndedConnectionsDoNotPassForAFlood(t *testing.T) {
	n, b := owner()
	endIn(n, b, maxBucketFlows)
	if n.Step(0, Handshake{Flow: theFlow}); b.entry(theFlow) == nil || n.mayHaveUnseen(b) {
		t.Error("it has forgotten a handshake")
	}
}
