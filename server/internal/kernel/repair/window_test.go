package repair

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The first ACK that the target hears has the peer's largest window, as the primer's did.
func TestAWindowThatOpensFullyAfterAMoveIsUsed(t *testing.T) {
	t.Parallel()
	// With 2 a client's timestamps have no random offset, and so pass for newer than none at all.
	for name, timestamps := range map[string]string{"timestamps": "2", "no timestamps": "0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, ipv4)
			f.sysctl(f.clientNode, "tcp_timestamps", timestamps)
			c := f.dial(func(e *end) { e.set(unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 20_000) })
			c.exchange(200_000)
			c.exchange(100)

			z := c.dump()
			open := z.snap.Send.Window
			z.snap.Send.Window, z.snap.Send.MaxWindow = 500, open // as if the client had caught up unheard
			z.commit()
			c.transfer(c.server, c.client, 100)
			c.eventually("an ACK", func() bool { return c.server.unacknowledged() == 0 })
			c.expectNear("the send window", c.server.info().Snd_wnd, open)
			c.finish()
		})
	}
}

// A socket with nothing queued is primed with the peer's present window, if that has room for two segments.
func TestAPeersWindowAtAMoveLimitsNoLaterSegment(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial(func(e *end) { e.set(unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 20_000) })
		c.exchange(200_000)
		for _, halfSegments := range []uint32{1, 3, 4, 5, 12} {
			c.exchange(100)
			c.eventually("an ACK", func() bool { return c.server.unacknowledged() == 0 })
			size, z := c.server.info().Snd_mss, c.dump()
			open := z.snap.Send.Window
			z.snap.Send.Window, z.snap.Send.MaxWindow = halfSegments*z.snap.Negotiated.Mss/2, open
			z.snap.Path.CongestionWindow = 0 // as if it had been idle
			born := c.other.Born()
			z.commit()
			if halfSegments < 4 { // the harm of such a birth shows only on some runs
				c.expect("births with a window that bounds a segment", c.on.Born()-born, uint64(0))
			}
			c.expect("the segment size", c.server.info().Snd_mss, size)
			c.transfer(c.server, c.client, 100)
			c.eventually("an ACK", func() bool { return c.server.unacknowledged() == 0 })
			c.expectNear("the send window", c.server.info().Snd_wnd, open)
		}
		c.finish()
	})
}
