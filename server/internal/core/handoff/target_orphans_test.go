package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// bereaved returns a target that has heard the commit, and has lost the link of its adopter since the vote. It has a second worker.
func bereaved(t *testing.T) (n *Node, first Loan) {
	n, _ = withEgress(3)
	n.workers[0].beacon = "7000/a"
	id, _ := offerGroup(t, n, 0)
	first = onlyGroup[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}})).Loan
	n.Step(0, Answered{Loan: first})
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 10})
	n.Step(0, Ready{Worker: 2})
	n.Step(0, Left{Worker: first.Worker})
	if actions := hear(n, id, Decision{Commit: true}); has[Resume](actions) || !n.MissesWorkers() {
		t.Fatal("it does not wait to learn whether that worker has died")
	}
	return n, first
}

func expectVerdict(t *testing.T, n *Node, actions []Action, want Loan, lost bool) {
	t.Helper()
	if got := only[Resume](t, actions).Verdicts[0].Loan; got != want {
		t.Errorf("the verdict is for %+v, want %+v", got, want)
	}
	n.Step(n.now, Survivors{})
	if why, _ := n.LastCutOff(there.Addr); why.Given() != lost {
		t.Errorf("its source is told %q", why.Text)
	}
}

func TestAClientOutlivesAWorkerThatDiedBeforeItWasToldToServeIt(t *testing.T) {
	n, first := bereaved(t)
	second := onlyGroup[Adopt](t, n.Step(0, Survivors{})).Loan
	if second != (Loan{first.Handoff, 2, first.Socket}) {
		t.Fatalf("it is offered as %+v", second)
	}
	expectVerdict(t, n, n.Step(0, Answered{Loan: second}), second, false)
}

func TestAnOrphanThatNobodyTakesIsCountedAsLost(t *testing.T) {
	n, first := bereaved(t)
	second := onlyGroup[Adopt](t, n.Step(0, Survivors{})).Loan
	expectVerdict(t, n, n.Step(0, Answered{Loan: second, Declined: reason.Application.Because("no")}), first, true)

	n, first = bereaved(t)
	second = onlyGroup[Adopt](t, n.Step(0, Survivors{})).Loan
	actions := n.Step(time.Second, Tick{})
	if released := only[Release](t, actions); len(released.Loans) != 1 || released.Loans[0] != second || released.Discard {
		t.Errorf("the silent worker gets %+v", released)
	}
	expectVerdict(t, n, actions, first, true)
}

func TestAWorkerThatHasOnlyLostItsLinkKeepsItsLoans(t *testing.T) {
	n, first := bereaved(t)
	if has[Adopt](n.Step(0, Survivors{Beacons: []string{"7000/a"}})) {
		t.Fatal("two workers have the socket")
	}
	if got := only[Resume](t, n.Step(time.Second, Tick{})).Verdicts[0].Loan; got != first {
		t.Errorf("the verdict is for %+v", got)
	}
}
