package repair

import (
	"testing"

	"golang.org/x/sys/unix"
)

const hasECN = 8 // in tcp_info's options

func clientSysctl(name, value string) func(*end) {
	return func(e *end) { e.f.sysctl(e.f.clientNode, name, value) }
}

func clientMSS(mss int) func(*end) {
	return func(e *end) { e.set(unix.SOL_TCP, unix.TCP_MAXSEG, mss) }
}

var peers = []struct {
	name    string
	prepare func(client *end)
	shows   func(*Negotiated, *info) bool
}{
	{"ordinary", func(*end) {}, func(n *Negotiated, _ *info) bool { return n.Timestamps && n.Sack && n.SendScale > 0 }},
	{"no timestamps", clientSysctl("tcp_timestamps", "0"), func(n *Negotiated, _ *info) bool { return !n.Timestamps }},
	{"no SACK", clientSysctl("tcp_sack", "0"), func(n *Negotiated, _ *info) bool { return !n.Sack }},
	{"no scaling", clientSysctl("tcp_window_scaling", "0"), func(n *Negotiated, _ *info) bool { return n.SendScale+n.ReceiveScale == 0 }},
	{"small MSS", clientMSS(100), func(n *Negotiated, _ *info) bool { return n.Mss == 100 }},
	{"asks for ECN", clientSysctl("tcp_ecn", "1"), func(_ *Negotiated, i *info) bool { return i.Options&hasECN != 0 }},
	{"asks for ECN, is refused", func(e *end) {
		clientSysctl("tcp_ecn", "1")(e)
		e.f.sysctl(e.f.source.node, "tcp_ecn", "0")
	}, func(_ *Negotiated, i *info) bool { return i.Options&hasECN == 0 }},
}

func inEachPeer(t *testing.T, test func(*conn)) {
	inEachFamily(t, func(f *fleet) {
		for _, peer := range peers {
			f.run(peer.name, func(f *fleet) {
				f.sysctl(f.source.node, "tcp_ecn", "2")
				c := f.dial(peer.prepare)
				c.exchange(2000)
				z := c.dump()
				c.expect("the connection shows "+peer.name, peer.shows(&z.snap.Negotiated, c.server.info()), true)
				z.abort()
				test(c)
				c.finish()
			})
		}
	})
}

func TestPeers(t *testing.T) {
	inEachPeer(t, func(c *conn) {
		c.leaveUnread(3000)
		c.filter(loseDownward)
		c.server.write(300)
		z := c.dump()

		largest := 0
		c.filter(func(p packet) bool {
			if p.down {
				largest = max(largest, len(p.payload))
			}
			return false
		})
		z.commit()
		c.exchange(20_000)
		n := z.snap.Negotiated
		c.with(func() { c.expect("segment size", uint32(largest), n.Mss-timestampOptionSize*count(n.Timestamps)) })
		c.expect("the client sees our window", c.client.info().Snd_wnd >= 32<<10, true)
	})
}

// The round trips are so long that no delay in the test can pass for them.
func TestRoundTripIsPrimed(t *testing.T) {
	inEachPeer(t, func(c *conn) {
		z := c.dump()
		z.snap.Path.RttMicros, z.snap.Path.CongestionWindow = 30e6, 0
		z.restore()
		i := c.server.info()
		c.expectNear("round trip", i.Rtt, 30e6)
		c.expectNear("timeout", i.Rto, 90e6)
		z.activate()
		c.forgetPath()
	})
}

func TestCongestionStateIsPrimed(t *testing.T) {
	inEachPeer(t, func(c *conn) {
		for _, algorithm := range []string{"cubic", "bbr"} {
			c.must(unix.SetsockoptString(c.server.fd, unix.SOL_TCP, unix.TCP_CONGESTION, algorithm))
			for _, window := range []uint32{minPrimedWindow, 700} {
				z := c.dump()
				z.snap.Path.RttMicros, z.snap.Path.MinRttMicros, z.snap.Path.CongestionWindow = 30e6, 20e6, window
				z.snap.Path.PastSlowStart = false
				z.restore()
				i := c.server.info()
				c.expect("algorithm", c.server.socket().getString(tcpCongestion), algorithm)
				c.expect("congestion window", i.Snd_cwnd, window)
				c.expectNear("round trip", i.Rtt, 30e6)
				c.expectNear("minimum round trip", i.Min_rtt, 20e6)
				z.activate()
			}
		}
		c.forgetPath()
	})
}

// One ACK then does the work of two.
func TestAWindowIsPrimedOnAPathWithOneRoundTrip(t *testing.T) {
	inEachPeer(t, func(c *conn) {
		for _, window := range []uint32{minPrimedWindow, 700} {
			z := c.dump()
			z.snap.Path = Path{RttMicros: 30e6, MinRttMicros: 30e6, CongestionWindow: window, CongestionControl: "cubic"}
			z.restore()
			i := c.server.info()
			c.expect("congestion window", i.Snd_cwnd, window)
			c.expectNear("round trip", i.Rtt, 30e6)
			c.expectNear("minimum round trip", i.Min_rtt, 30e6)
			z.activate()
		}
		c.forgetPath()
	})
}

func TestCubicStaysOutOfSlowStart(t *testing.T) {
	inEachPeer(t, func(c *conn) {
		for _, window := range []uint32{2 * hystartACKs, 700} {
			z := c.dump()
			z.snap.Path = Path{
				RttMicros: 30e6, MinRttMicros: 20e6, CongestionWindow: window, CongestionControl: "cubic", PastSlowStart: true,
			}
			z.restore()
			i := c.server.info()
			c.expectNear("congestion window", i.Snd_cwnd, window)
			c.expectNear("slow start threshold", i.Snd_ssthresh, window)
			c.expect("the next move would know", c.dump().snap.Path.PastSlowStart, true)
			z.activate()
		}
		c.forgetPath()
	})
}

// forgetPath drops an invented round trip, which would pace the test to a crawl.
func (c *conn) forgetPath() {
	z := c.dump()
	z.snap.Path = Path{CongestionControl: "cubic"}
	z.commit()
}
