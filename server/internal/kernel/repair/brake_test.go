package repair

import (
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/brake"
)

func (c *conn) pacingLimit() uint64 { return c.server.info().Max_pacing_rate }

func TestBulkBBRFlowIsBrakedForAWhile(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	f.reshape(shape{rtt: 10 * time.Millisecond, rate: 20e6, queue: time.Second})
	c := f.dial()
	c.must(unix.SetsockoptString(c.server.fd, unix.SOL_TCP, unix.TCP_CONGESTION, "bbr"))
	c.eventually("the end of startup", func() bool {
		c.server.offer(100_000)
		c.client.drain()
		return c.server.info().Snd_ssthresh != noThreshold
	})
	c.freeze()
	c.server.offer(100_000)
	z := c.dump()
	c.expect("a bandwidth", z.snap.Path.Bandwidth > 0, true)
	z.restore()
	c.expect("the brake", c.pacingLimit()|brake.Mask, z.snap.Path.Bandwidth|brake.Mask)

	// As if the agent had died with the brake on.
	again := c.dump()
	c.expect("the options", len(again.snap.Options), len(z.snap.Options))
	c.expect("the bandwidth", again.snap.Path.Bandwidth, c.pacingLimit())

	again.commit()
	c.eventually("the brake's release", func() bool { return c.pacingLimit() == math.MaxUint64 })
	f.reshape(shape{})
	c.finish()
}

func TestBrakeRelease(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	braked := func() *conn {
		c := f.dial()
		c.server.socket().applyBrake(1e6)
		c.expect("braked", brake.Is(c.pacingLimit()), true)
		return c
	}
	kept, overridden, excess := braked(), braked(), braked()
	overridden.server.set(unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 5e6)

	var b brakes
	b.releaseLater(overridden.server.fd, time.Hour)
	for range maxBrakes() - 1 {
		b.releaseLater(kept.server.fd, time.Hour)
	}
	b.releaseLater(excess.server.fd, time.Hour)
	f.expect("beyond the bound", excess.pacingLimit(), uint64(math.MaxUint64))
	f.expect("before its time", brake.Is(kept.pacingLimit()), true)

	b.releaseAll()
	f.expect("after closing", kept.pacingLimit(), uint64(math.MaxUint64))
	f.expect("the application's own limit", overridden.pacingLimit(), uint64(5e6))
}
