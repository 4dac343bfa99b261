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
