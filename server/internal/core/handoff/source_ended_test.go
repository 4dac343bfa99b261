package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

func TestAConnectionThatHasEndedWaitsForItsTuplesCookies(t *testing.T) {
	for name, cookie := range map[string]Event{"noted": Handshake{Flow: theFlow, Cookie: true}, "missed": Missed{}} {
		n, b := stuck()
		s, e := &source{Node: n, scope: &stragglers{}}, b.entry(theFlow)
		if e.foundEnded = true; !s.movesEnded(e) {
			t.Fatal("it does not move")
		}
		if cookie.apply(n); s.movesEnded(e) {
			t.Errorf("%s: the next client's answer would go to a gateway that knows nothing of it", name)
		}
		if n.now += handshakeTimeout + time.Second; !s.movesEnded(e) {
			t.Errorf("%s: it stays though the cookie has expired", name)
		}
	}
}

func TestTheTimeWaitOfAConnectionThatMovesGoesWithIt(t *testing.T) {
	n, b := stuck()
	for _, timeWait := range []bool{false, true} {
		s := &source{Node: n, scope: &stragglers{}, loans: n.borrow(1, []*entry{b.entry(theFlow)}, Unhurried)}
		if timeWait {
			s.loans[0].timeWaits = s.loans[0].flows()
		}
		if p := s.prepare(); len(p.Earlier) > 0 != timeWait {
			t.Errorf("with a TIME_WAIT: %v, its target's gate would answer for %v", timeWait, p.Earlier)
		}
	}
}

func TestAConnectionThatHasEndedMovesThoughItIsSlowToYield(t *testing.T) {
	n, b := stuck()
	e := b.entry(theFlow)
	ask := func() *source {
		s := &source{Node: n, scope: &stragglers{}, parts: []*bucket{b}, only: e}
		s.yield()
		return s
	}
	s := ask()
	s.leaveBehind(s.loans[0], reason.Closed.Because("it has ended"))
	for range blameAfter {
		ask().hold()
	}
	s = ask()
	s.answered(Answers{{Loan: s.loans[0].Loan}})
	s.leaveBehind(s.loans[0], reason.Socket.Because("its segments are still queued"))
	if next := ask(); !next.movesEnded(e) || next.deadline != s.deadline {
		t.Errorf("it moves: %v, and has %v to yield where it needed %v", next.movesEnded(e), next.deadline, s.deadline)
	}
}
