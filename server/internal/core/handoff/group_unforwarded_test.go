package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// holdPairWithEndedLeg returns a holder whose bucket's owner forwards it the client alone.
func holdPairWithEndedLeg(t *testing.T) (*Node, *bucket) {
	n, b := withEgress(3)
	n.own(b, 5)
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}})
	leave(t, n, b)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow, Legs: []Leg{{2, legIn(0)}}})
	return n, b
}

// A new agent would take any route for a straggler's, and answer SYNs that the owner then resets.
func TestATupleThatItsOwnerDoesNotForwardGetsNoRouteAndIsNotNamed(t *testing.T) {
	n, _ := holdPairWithEndedLeg(t)
	actions := n.Step(time.Second, Tick{})
	for _, ev := range []Event{
		from(there, n.sources[0].id, Admit{Handoff: 8}),
		Answered{Loan: Loan{8, 1, 1}},
		Flushed{8},
		Dumped{Handoff: 8, Results: []Result{{Failed: reason.Closed.Because("it has ended")}}},
	} {
		actions = append(actions, n.Step(time.Second, ev)...)
	}
	for _, set := range actionsOf[SetFlow](actions) {
		if set.Flow == legIn(0) {
			t.Errorf("it is given the route %+v", set.Route)
		}
	}
	if named := bodies[Prepare](actions)[0].Stragglers; len(named) != 1 || named[0].Flow != theFlow {
		t.Errorf("the owner is told of %+v", named)
	}
}

// The owner sends no Recall for it, so a follow-up might never find the bucket.
func TestATupleThatItsOwnerDoesNotForwardEndsWithoutAFollowUp(t *testing.T) {
	n, b := holdPairWithEndedLeg(t)
	n.Step(0, Tick{})
	n.Step(0, Closed{Worker: 1, Socket: 2})
	n.Step(0, Observed{Observations: []Observation{{Flow: legIn(0)}}})
	if b.entry(legIn(0)) != nil || n.Status().Stragglers != 1 {
		t.Errorf("a drain still waits for it: %+v", n.Status())
	}
}
