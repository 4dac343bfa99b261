package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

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
