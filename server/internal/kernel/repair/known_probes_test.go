package repair

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestALongFreezeOutlastsTheProbesOfAShutWindow(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "E3")
	f := newFleet(t, ipv4)
	c := f.dial()
	c.must(Suspend(c.server.fd))
	c.stuff(c.server)
	c.eventually("nothing to be in flight", func() bool { return c.server.info().Unacked == 0 })
	c.filter(loseAll)
	f.sysctl(f.source.node, "tcp_retries2", "1")
	ended := func() bool { return c.server.info().state() != State_ESTABLISHED }
	c.eventually("a second probe", func() bool { return ended() || c.server.info().Probes > 1 })
	if ended() {
		bug.Errorf("TCP has given up on a client that could not answer")
	}
}
