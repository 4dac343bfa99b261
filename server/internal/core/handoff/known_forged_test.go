package handoff

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

// A flood has made the gate forget its numbers, so it cannot move.
func TestAForgedSYNKeepsNoClientFromItsPortInAFloodedDrain(t *testing.T) {
	bug := testkit.KnownBug(t, "V45b")
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	n.Step(0, Admission{Draining: true, Limited: true})
	for _, ev := range []Event{admitAt(n, 0, b), Flushed{7}, Dumped{Handoff: 7}, from(there, 7, Vote{}), from(there, 7, Ack{})} {
		for _, r := range actionsOf[Reserve](n.Step(0, ev)) {
			if r.Flow == theFlow && r.Until > 0 {
				bug.Errorf("the gate drops the real client's SYNs for up to %v", r.Until)
			}
		}
	}
}
