package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAClosedSocketsFlowStaysUntilTheQueueHasCleared(t *testing.T) {
	for _, closed := range []Observation{{State: NoSocket}, {State: TimeWait}, {State: Open, Spent: true}} {
		n, b := owner()
		closed.Flow = theFlow
		n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		n.Step(0, Closed{1, 1})
		e := b.entry(theFlow)
		n.Step(2, Observed{Observations: []Observation{closed}, At: 2, Cleared: 1})
		commitTo(n, b)
		n.Step(2, Settled{7})
		hear(n, 7, Ack{})
		n.Step(spentTimeout, Observed{Observations: []Observation{closed}, At: spentTimeout, Cleared: 1})
		if !e.live() || !e.pinned() {
			t.Errorf("%+v: its client may be answered by the next owner", closed)
		}
		// On a busy link the marker that has left is never the latest.
		n.Step(spentTimeout+1, Observed{Observations: []Observation{closed}, At: spentTimeout + 1, Cleared: 2})
		if e.live() {
			t.Errorf("%+v: it stays, though the queue has cleared", closed)
		}
	}
}

func TestANewAgentGivesNothingAwayUntilTheQueueHasCleared(t *testing.T) {
	for _, cleared := range []bool{false, true} {
		n, b := owner()
		n.queueCleared = func() bool { return cleared }
		n.Step(0, Intend{Moves: []Move{{b.id, there}}})
		stored(n)
		if has[Message](n.Step(0, Start{Buckets: []steering.Bucket{b.id}})) != cleared {
			t.Errorf("cleared = %t, and it did the opposite", cleared)
		}
	}
}

// churn has so many clients a second come and go for a while, and the kernel say the same of each. It returns the longest that the watched list has been.
func churn(n *Node, rate int, lasting time.Duration, kernel KernelState) (mostWatched int) {
	const tick = 10 * time.Millisecond
	for b := range steering.Bucket(n.layout.Buckets) {
		n.own(n.bucket(b), 1)
	}
	for now, client := time.Duration(0), 0; now < lasting; now += tick {
		for ; client < rate*int(now/tick)/int(time.Second/tick); client++ {
			n.Step(now, Opened{Worker: 1, Socket: SocketID(client + 1), Flow: nthFlow(client + 1)})
			n.Step(now, Closed{1, SocketID(client + 1)})
		}
		tickAndLook(n, now, kernel)
		mostWatched = max(mostWatched, len(n.watched))
	}
	return mostWatched
}

func tickAndLook(n *Node, now time.Duration, kernel KernelState) {
	for _, action := range n.Step(now, Tick{}) {
		if look, ok := action.(Look); ok {
			seen := Observed{At: now, Cleared: now - 1} // so each needs a second look
			for _, f := range look.Flows {
				seen.Observations = append(seen.Observations, Observation{Flow: f, State: kernel})
			}
			n.Step(now, seen)
		}
	}
}

func TestSweepsKeepUpWithClientsThatComeAndGo(t *testing.T) {
	for _, rate := range []int{12_000, 100_000} {
		for _, kernel := range []KernelState{NoSocket, TimeWait} {
			n := newNode(0)
			if most := churn(n, rate, 2*time.Second, kernel); most > rate/4 {
				t.Errorf("at %d a second that leave %v, a sweep goes through %d", rate, kernel, most)
			}
		}
	}
}

func TestTimeWaitsThatNoSweepLooksAtStillExpire(t *testing.T) {
	n := newNode(0)
	churn(n, 12_000, time.Second, TimeWait)
	for now := n.now; now < timeWait-sweepInterval; now += time.Second {
		tickAndLook(n, now, TimeWait)
	}
	if kept := len(entriesOf(n.met.inOrder())); kept < 11_000 {
		t.Fatalf("only %d have lasted", kept)
	}
	for now := timeWait; now < timeWait+5*time.Second; now += hurriedSweep {
		tickAndLook(n, now, TimeWait)
	}
	if kept := len(entriesOf(n.met.inOrder())); kept+len(n.expiring)+len(n.watched) > 0 {
		t.Errorf("%d are left, %d expiring and %d watched", kept, len(n.expiring), len(n.watched))
	}
}
