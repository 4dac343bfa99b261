package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// Each follow-up that would say that the handshake is over aborts, and a forged SYN then begins another.
func TestAbortedFollowUpsBuyAForgedSYNNoMoreTime(t *testing.T) {
	bug := testkit.KnownBug(t, "S16b")
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	var givenUp []time.Duration
	for now := time.Duration(0); now < time.Minute; now += recallInterval {
		recallAll(n, now)
		if !has[Destroy](n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}})) {
			continue
		}
		givenUp = append(givenUp, now)
		new(stragglers).undo(&source{Node: n}, b)
		n.Step(now, Handshake{Flow: theFlow, At: now})
	}
	if len(givenUp) < 2 {
		t.Fatalf("it was given up at %v", givenUp)
	}
	if givenUp[1]-givenUp[0] >= handshakeTimeout {
		bug.Errorf("one tuple was waited for until each of %v", givenUp)
	}
}
