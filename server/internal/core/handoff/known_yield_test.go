package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// A SYN was answered just before the fence, and a flood had filled the ring. So the agent only finds its socket.
func TestAnOwnerTakesBackATupleThoughItHasMissedTheNoteOfItsSYN(t *testing.T) {
	bug := testkit.KnownBug(t, "W31g")
	n, b := successor(time.Second)
	n.Step(time.Second, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}))
	n.Step(time.Second, Missed{})
	if n.Step(time.Second, Observed{[]Observation{{Flow: theFlow, State: HalfOpen}}}); b.entry(theFlow).heldBy(there.Addr) {
		bug.Errorf("the new client's packets go to the holder, which has another connection")
	}
}
