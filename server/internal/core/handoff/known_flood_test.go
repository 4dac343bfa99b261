package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAForgottenHandshakeIsAwaitedThoughItsBucketFailsOver(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "S15b")
	n, b, _ := leaveForgetting(t)
	if has[Message](askList(n, 4*time.Second, elsewhere, b.id, 7)) {
		bug.Errorf("after 4 s its bucket's next owner is told that nothing is left, so its last ACK will draw a reset")
	}
}

// Its owner has claimed it again, at a higher epoch.
func TestAForgottenHandshakeIsAwaitedThoughTheStoreIsLost(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "S15b")
	n, b, _ := leaveForgetting(t)
	if has[Message](askList(n, 4*time.Second, there, b.id, 1030)) {
		bug.Errorf("after 4 s its bucket's owner is told that nothing is left, so its last ACK will draw a reset")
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
