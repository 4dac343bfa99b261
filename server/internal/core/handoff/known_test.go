package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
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

// Its host still answers the fronts, so it is never declared dead.
func TestATargetWhoseAgentStaysDeadAfterACommitDoesNotFailADrain(t *testing.T) {
	bug := testkit.KnownBug(t, "H2c")
	n, b := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	commitTo(n, b)
	if n.Status().Unacknowledged != 1 {
		t.Fatalf("after the commit: %+v", n.Status())
	}
	for now := time.Second; now <= 35*time.Second; now += time.Second {
		n.Step(now, Tick{})
		stored(n)
	}
	if s := n.Status(); !s.Empty() {
		bug.Errorf("the store has the commit, and %d handoffs still hold up the drain", s.Handoffs)
	}
}
