package handoff

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/reason"
)

func TestAnAnswerThatWasNotAskedForDrawsNoVote(t *testing.T) {
	n, _ := withEgress(3)
	id, _ := offerGroup(t, n, 0)
	if actions := n.Step(0, Answers{{Loan: Loan{Handoff: id, Worker: 1, Socket: 1}}}); has[Message](actions) {
		t.Errorf("with its sockets yet to be made, it did %+v", actions)
	}
}

func TestASourceAsksOnceForAHandoffAndDecidesOnceItHasEveryAnswer(t *testing.T) {
	n, b := owner()
	n.Step(0, Joined{Worker: 9, Process: 9, Port: vip.Port(), Capacity: 10})
	n.Step(0, Ready{Worker: 9})
	for i, opened := 0, 0; opened < 3; i++ {
		if f := nthFlow(i + 1); n.layout.Bucket(f) == b.id {
			opened++
			n.Step(0, Opened{Worker: 9, Socket: SocketID(100 + opened), Flow: f})
		}
	}
	asked := only[Yield](t, hear(n, offered(n, b), Admit{Handoff: 7})).Groups
	if len(asked) != 3 {
		t.Fatalf("it asked for %+v", asked)
	}
	// A repeat does not stand in for the answer that is missing.
	actions := n.Step(0, Answers{{Loan: asked[0].Loan}, {Loan: asked[0].Loan}, {Loan: asked[1].Loan, Declined: reason.Application.Because("not now")}})
	if resumed := only[Resume](t, actions).Verdicts; has[SetRecord](actions) || len(resumed) != 1 || resumed[0].Loan != asked[1].Loan {
		t.Fatalf("with one answer to come, it did %+v", actions)
	}
	only[SetRecord](t, n.Step(0, Answers{{Loan: asked[2].Loan}, {Loan: asked[2].Loan}}))
	if dumped := only[Dump](t, n.Step(0, Flushed{7})).Loans; len(dumped) != 2 {
		t.Errorf("it dumps %+v", dumped)
	}
}
