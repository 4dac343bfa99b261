package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAFloodCutsNoHandshakeShort(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "S15b")
	n := ownerOfAll(4096)
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	sendFlood(n, maxHandshakes)
	n.Step(3*time.Second, admitAt(n, 3*time.Second, n.bucketOf(theFlow)))
	n.Step(3*time.Second, Listed{}) // its last ACK has yet to come
	if !slices.Contains(n.Step(3*time.Second, Flushed{7}), keptHere) {
		bug.Errorf("its bucket leaves after 3 s without it, so its last ACK will draw a reset")
	}
}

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
