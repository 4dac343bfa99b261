package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAFloodDelaysADrainByTenSecondsAtMost(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "S16b")
	n := ownerOfAll(256)
	sendFlood(n, maxHandshakes/4)
	leaveAll(n)
	for now := time.Second; now <= handshakeTimeout; now += time.Second {
		recallAll(n, now)
		tickWithNoSockets(n, now)
	}
	if n.handshakes > 0 {
		bug.Errorf("after %v, %d handshakes have yet to be ended", handshakeTimeout, n.handshakes)
	}
}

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
