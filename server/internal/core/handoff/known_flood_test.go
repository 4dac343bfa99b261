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
