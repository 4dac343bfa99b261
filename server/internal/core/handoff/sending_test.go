package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestASourceWaitsForItsVoteOnlyWhileTheLinkMakesProgress(t *testing.T) {
	n, b := owner()
	offer := offered(n, b)
	answer(n, offer, Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(0, Sending{7})

	var now, reminded time.Duration
	for ; now < 3*reservationTimeout; now += sendingTimeout / 2 {
		if has[Decided](n.Step(now, Tick{})) {
			t.Fatalf("it gave up after %v", now)
		}
		if slices.ContainsFunc(n.Step(now, Sending{7}), func(a Action) bool { m, ok := a.(Message); return ok && m.ID == offer }) {
			reminded = now
		}
		if now-reminded > reservationTimeout/2 {
			t.Fatalf("at %v, it has not repeated its offer since %v", now, reminded)
		}
	}
	if !has[Decided](n.Step(now+sendingTimeout, Tick{})) {
		t.Error("it still waits, though the link has stopped")
	}
}

// A stopped peer's kernel may still widen its window once, which looks like a reader behind a slow link.
func TestOneSignOfASlowLinkKeepsNobodyFrozenForLong(t *testing.T) {
	n, b := owner()
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(60*time.Millisecond, Sending{7})
	if !has[Decided](n.Step(170*time.Millisecond, Tick{})) {
		t.Error("it still waits for the vote")
	}
}

func TestARepeatedOfferRenewsAReservation(t *testing.T) {
	n := newNode(0)
	offer := from(there, 3, Offer{Claims: []steering.Claim{{Epoch: 1}}})
	n.Step(0, offer)
	n.Step(reservationTimeout/2, offer)
	if n.Step(reservationTimeout, Tick{}); len(n.targets) != 1 {
		t.Fatalf("it has %d reservations", len(n.targets))
	}
	if n.Step(2*reservationTimeout, Tick{}); len(n.targets) != 0 {
		t.Error("the reservation never lapses")
	}
}
