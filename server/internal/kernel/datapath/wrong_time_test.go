package datapath

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
)

// The fleet's time, and that of the front's last boot, is a minute ahead of this host's. One agent's is far out.
func TestAFrontThatBootsWithTheWrongTimeKeepsALeaseByTheAgents(t *testing.T) {
	t.Parallel()
	f := newFleetOf(t, func(h *host) { h.config.Behind = failover.Behind([]time.Duration{time.Hour, time.Minute}) })
	f.deafenFront()
	before := distantFront{t, f.gate, time.Duration(time.Now().UnixNano()-readClock(unix.CLOCK_BOOTTIME)-testsBooted) + time.Minute}
	await(t, "traffic to keep the lease", func() bool {
		before.echo(0)
		leaseFor(f.gate, time.Second)
		f.client.sendRaw(request(flow4))
		return before.leaseLeft() > failover.Lease*2/3
	})
}
