package repair

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAMoveKeepsDataThatCameOutOfOrder(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "V38")
	c := newFleet(t, ipv4).dial()
	c.filter(loseSegmentAt(c.client.wrote))
	c.client.write(6000)
	c.eventually("a SACK", func() bool { return c.client.info().Sacked > 0 })
	c.dumpNow().restore()
	if c.server.socket().memory().received == 0 {
		bug.Errorf("the client was told that it had arrived, so only a timeout sends it again")
	}
}
