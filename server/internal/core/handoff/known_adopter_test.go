package handoff

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAClientOutlivesAWorkerThatDiedBeforeItWasToldToServeIt(t *testing.T) {
	bug := testkit.KnownBug(t, "V5f")
	n, _ := withEgress(3)
	id, _ := offerGroup(t, n, 0)
	adopt := onlyGroup[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}}))
	n.Step(0, Answered{Loan: adopt.Loan})
	n.Step(0, Joined{Worker: 2, Port: vip.Port()})
	n.Step(0, Ready{Worker: 2})

	actions := slices.Clone(n.Step(0, Left{Worker: adopt.Worker}))
	actions = append(actions, hear(n, id, Decision{Commit: true})...)
	actions = append(actions, n.Step(0, Survivors{})...)
	if !has[Adopt](actions) && only[Resume](t, actions).Verdicts[0].Worker == adopt.Worker {
		bug.Errorf("it is given to the dead worker, and never offered to the live one")
	}
}
