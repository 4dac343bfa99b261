package repair

import (
	"bytes"
	"encoding/hex"
	"testing"

	"golang.org/x/sys/unix"
)

// unusual holds a value for each option that 1 does not suit.
var unusual = map[string]uint32{
	"IP_TOS": 0x28, "IP_TTL": 77, "IP_MTU_DISCOVER": unix.IP_PMTUDISC_DO,
	"IPV6_TCLASS": 0x28, "IPV6_UNICAST_HOPS": 77, "IPV6_MTU_DISCOVER": unix.IPV6_PMTUDISC_DO, "IPV6_AUTOFLOWLABEL": 0,
	"SO_PRIORITY": 5, "SO_RCVLOWAT": 9, "SO_BUF_LOCK": 3, "SO_LINGER": 1, "SO_MAX_PACING_RATE": 1 << 30,
	"TCP_KEEPIDLE": 600, "TCP_KEEPINTVL": 60, "TCP_LINGER2": 50, "TCP_USER_TIMEOUT": 90_000, "TCP_NOTSENT_LOWAT": 50_000,
	"TCP_RTO_MAX_MS": 50_000, "TCP_RTO_MIN_US": 100_000, "TCP_DELACK_MAX_US": 20_000,
}

func (f *fleet) changeEveryOption(fd int) map[sockopt][]byte {
	values, s := map[sockopt][]byte{}, &socket{fd: fd}
	for _, d := range f.source.family(domainOf(f.vip)).defaults {
		value, ok := unusual[d.label]
		if !ok {
			value = 1
		}
		s.write(d.sockopt, append(bytesOf(&value), make([]byte, len(d.value)-4)...))
		values[d.sockopt] = s.read(d.sockopt, make([]byte, maxOptionSize))
		f.must(s.err)
		f.expect(d.label+" is still at its default", bytes.Equal(values[d.sockopt], d.value), false)
	}
	return values
}

func TestAListenersOptionsStandInForItsSockets(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		want := f.changeEveryOption(f.source.listener)
		inherited := f.source.ReadInherited(f.source.listener)
		c := f.dial()
		c.must(Suspend(c.server.fd))
		c.dumpWith(DumpOptions{Inherited: inherited}).commit()
		for option, value := range want {
			got := c.server.socket().read(option, make([]byte, maxOptionSize))
			c.expect(option.label, hex.EncodeToString(got), hex.EncodeToString(value))
		}
		c.finish()
	})
}

func TestEveryOptionMoves(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		want := f.changeEveryOption(c.server.fd)

		z := c.dump()
		z.restore()
		keepalive, err := unix.GetsockoptInt(c.server.fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		c.must(err)
		c.expect("a dormant socket's keepalive", keepalive, 0)
		z.activate()

		for option, value := range want {
			got := c.server.socket().read(option, make([]byte, maxOptionSize))
			c.expect(option.label, hex.EncodeToString(got), hex.EncodeToString(value))
		}
		c.finish()
	})
}

// No kernel takes these values, and older ones lack some of the options.
func TestTuningIsBestEffort(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		z := c.dump()
		algorithm := z.snap.Path.CongestionControl
		z.snap.Path.CongestionControl, z.snap.Path.CongestionWindow = "unheard-of", minPrimedWindow
		for _, name := range []uint8{unix.TCP_THIN_LINEAR_TIMEOUTS, 44, 45, 46} {
			z.snap.Options = append(z.snap.Options, Option{Level: unix.SOL_TCP, Name: name, Value: []byte{0xff, 0xff, 0xff, 0x7f}})
		}
		z.commit()
		c.expect("the algorithm", c.server.socket().getString(tcpCongestion), algorithm)
		c.finish()
	})
}

func TestBuffersKeepGrowing(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.move()
		c.expect("locked buffers", c.server.socket().get(soBufLock), uint32(0))
		before := c.server.socket().memory()
		c.eventually("autotuning", func() bool {
			c.exchange(500_000)
			now := c.server.socket().memory()
			return now.sendBuffer > before.sendBuffer && now.receiveBuffer > before.receiveBuffer
		})
		c.finish()
	})
}
