package handoff

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAGoodbyeAfterTheTrialIsCounted(t *testing.T) {
	bug := testkit.KnownBug(t, "R3b")
	n := arrive(t)
	answerPoll(t, n, 0, Answered{})
	n.Step(2*trialTime, Closing{1, 1, true})
	if f := audit(n, n.now, Question{ID: n.delivered.all[0].id}); f.Counts[0].Dropped == 0 {
		bug.Errorf("it found %+v", f)
	}
}

// The source has given all its connections away, so it sees nothing of the match's end.
func TestAServerThatEndsManyAtOnceForItsOwnReasonsIsNotBlamed(t *testing.T) {
	bug := testkit.KnownBug(t, "R3c")
	n := newNode(0)
	n.accountWith(there.Addr).expect(0, &record{id: 7, conns: 100})
	stated := passed(7, 100)
	stated.Findings[0].Counts[0].Dropped = 50
	if n.Step(0, stated); n.Accounts()[there.Addr].Ended > 0 {
		bug.Errorf("it says: %v", n.Barred(there.Addr))
	}
}

func TestABarIsLiftedByAWorkerThatCameBeforeItsSourceLooked(t *testing.T) {
	bug := testkit.KnownBug(t, "R6b")
	n := newNode(0)
	cutOffBy(n, 7)
	for range 2 {
		n.Step(0, Stated{there.Addr, Statement{Incarnation: 1, Workers: []Beacon{{vip.Port(), "the replacement"}}}})
	}
	if n.Barred(there.Addr).Given() {
		bug.Errorf("it takes the replacement for the worker that exited")
	}
}
