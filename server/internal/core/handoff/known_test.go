package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// A cut beyond the fronts loses the client's ACKs for 14 s, and no gateway or front can see it. A flood has made the gate forget its numbers.
func TestAFloodedDrainSparesAHandshakeThatAFaultHasDelayed(t *testing.T) {
	bug := testkit.KnownBug(t, "K19")
	n, _ := owner()
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	for now := time.Second; now < 15*time.Second; now += time.Second {
		recallAll(n, now)
		if has[Destroy](step(n, now, HalfOpen, Tick{})) {
			bug.Errorf("it is ended after %v, though its client is connected", now)
			return
		}
	}
}

func TestACrashedWorkersSocketDoesNotFailADrain(t *testing.T) {
	bug := testkit.KnownBug(t, "K20")
	const drainGivesUp = 35 * time.Second
	n, _ := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}}) // it has bytes to deliver, and no worker
	leaveAll(n)
	for now := time.Second; now <= drainGivesUp; now += time.Second {
		recallAll(n, now)
		if has[Destroy](step(n, now, Open, Tick{})) {
			t.Fatal("it was ended, with its bytes")
		}
	}
	if blockers, _ := n.Blockers(); blockers[Unattended] > 0 {
		bug.Errorf("after %v it still holds up the drain", drainGivesUp)
	}
}

// Here it is the owner's socket that is from before a proof. With no proof at all, nothing is known to help.
func TestASilentClientOnATupleThatTwoGatewaysHaveDoesNotFailADrain(t *testing.T) {
	bug := testkit.KnownBug(t, "X12c")
	d := newDuel(0)
	if d.b.soleAt = d.now + 1; d.rounds(30) != theHolder {
		bug.Errorf("the holder's socket cannot move until TCP has ended one of the two")
	}
}
