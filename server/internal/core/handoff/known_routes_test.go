package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAnEndedConnectionDrawsNoResetFromATargetWithManyRoutes(t *testing.T) {
	for _, routes := range []int{0, maxFlowRoutes / 2} {
		n := newNode(0)
		n.flowRoutes = routes
		b := n.bucketOf(theFlow)
		answer(n, offer(n, b.id, 0).(Admit).Handoff, Prepare{Ended: []Ended{{Flow: theFlow, For: time.Minute}}})
		if e := b.entry(theFlow); e != nil && e.route.Kind == steering.Quiet {
			continue
		} else if routes == 0 {
			t.Fatal("even an idle target keeps no route for it")
		}
		t.Errorf("with %d routes, the target keeps none for it", routes)
	}
}

func TestATargetWithNoRoomForEndedConnectionsRefusesTheirBucket(t *testing.T) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	admit := offer(n, b.id, 0).(Admit)
	n.flowRoutes = maxFlowRoutes
	expectRefusal(t, answer(n, admit.Handoff, Prepare{Ended: []Ended{{Flow: theFlow, For: time.Minute}}}), "have just ended")
	if len(n.targets) != 0 || len(b.entries) != 0 || b.route.Kind != steering.Unknown {
		t.Error("something of the handoff is left")
	}
}

// With no drain, the kernel would acknowledge that client's FIN for a minute.
func TestADrainSparesAClosedSocketWhoseClientIsSlowToClose(t *testing.T) {
	bug := testkit.KnownBug(t, "X15")
	n, _ := owner()
	spent := Observed{[]Observation{{Flow: theFlow, State: Open, Spent: true}}}
	n.Step(0, spent)
	leaveAll(n)
	for now := time.Second; now < 30*time.Second; now += time.Second {
		if has[Destroy](n.Step(now, spent)) {
			bug.Errorf("it is ended after %v, so its client's FIN will draw a reset", now)
			return
		}
	}
}
