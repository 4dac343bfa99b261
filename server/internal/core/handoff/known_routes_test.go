package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAnEndedConnectionDrawsNoResetFromATargetWithManyRoutes(t *testing.T) {
	bug := testkit.KnownBug(t, "X15")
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
		bug.Errorf("with %d routes, the target keeps none for it", routes)
	}
}

// Any client can make them, and a drain would fail before they had expired.
func TestConnectionsThatHaveEndedKeepNoBucketFromMoving(t *testing.T) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	admit := offer(n, b.id, 0).(Admit)
	n.flowRoutes = maxFlowRoutes
	answer(n, admit.Handoff, Prepare{Ended: []Ended{{Flow: theFlow, For: time.Minute}}})
	if b.route.Kind != steering.InHandoff {
		t.Error("the target refused it")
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
