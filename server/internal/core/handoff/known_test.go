package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A cut beyond the fronts loses the client's ACKs for 14 s, and no gateway or front can see it.
func TestADrainSparesAHandshakeThatAFaultHasDelayed(t *testing.T) {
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
	n.Step(0, Observed{[]Observation{{Flow: theFlow, State: Open}}}) // it has bytes to deliver, and no worker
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

// The source has been drained and has rebooted, so its commit was only in the store.
func TestACommitOutlivesItsDrainedSourceAndTheStore(t *testing.T) {
	bug := testkit.KnownBug(t, "H2d")
	n, _ := dormant()
	n.Step(time.Minute, Confirmed{}) // the census of a store that has lost it
	if has[Destroy](n.Step(time.Minute, Died{[]steering.Peer{there}})) {
		bug.Errorf("the target ends a connection that was committed to it")
	}
}
