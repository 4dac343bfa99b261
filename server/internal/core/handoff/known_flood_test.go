package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAHoldersListIsTakenThoughTheOwnersGateGoesOnMissingNotes(t *testing.T) {
	bug := testkit.KnownBug(t, "S16c")
	n, b := successor(0)
	for now := time.Duration(0); now <= 2*handshakeTimeout; now += time.Second {
		n.Step(now, Missed{})
		step(n, now, NoSocket, listsTheFlow(b))
	}
	if e := b.entry(theFlow); e == nil || !e.heldBy(there.Addr) {
		bug.Errorf("after %v the holder's client still cannot follow its bucket", 2*handshakeTimeout)
	}
}
