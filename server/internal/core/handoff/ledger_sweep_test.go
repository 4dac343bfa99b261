package handoff

import (
	"testing"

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
