package repair

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAnUrgentByteThatWasReadEarlyIsNotOfferedAgain(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "V60")
	c := newFleet(t, ipv4).dial()
	c.filter(loseSegmentAt(c.client.wrote))
	c.client.write(1000)
	c.client.sendUrgent('!')
	c.awaitUrgent()
	c.expectUrgent('!')

	z := c.dumpNow()
	c.filter(nil)
	z.commit()
	c.eventually("ACKs", func() bool { return c.client.unacknowledged() == 0 })
	if _, offered := c.server.socket().offeredUrgent(); offered {
		bug.Errorf("the application can read it twice")
	}
}
