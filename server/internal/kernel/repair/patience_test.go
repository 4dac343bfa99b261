package repair

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestALongFreezeOutlastsTheSocketsTimeouts(t *testing.T) {
	t.Parallel()
	const userTimeout = 1500
	inFlight := func(send func(*end)) func(*conn) {
		return func(c *conn) {
			c.server.set(unix.SOL_TCP, unix.TCP_USER_TIMEOUT, userTimeout)
			c.filter(func(p packet) bool { return p.down })
			send(c.server)
		}
	}
	for name, prepare := range map[string]func(*conn){
		"keepalive": func(c *conn) {
			for _, option := range []int{unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT} {
				c.server.set(unix.SOL_TCP, option, 1)
			}
			c.server.set(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		},
		"data": inFlight(func(e *end) { e.write(3000) }),
		"FIN":  inFlight((*end).closeWrite),
	} {
		for _, outcome := range []string{"abort", "commit"} {
			t.Run(name+"/"+outcome, func(t *testing.T) {
				t.Parallel()
				c := newFleet(t, ipv4).dial()
				c.exchange(1000)
				prepare(c)
				timeout := c.server.socket().get(tcpUserTimeout)
				c.must(Suspend(c.server.fd))
				z := c.dump()
				if outcome == "commit" {
					z.restore()
				}
				// As in the gate, what is sent now looks lost.
				c.filter(func(p packet) bool { return p.down })
				c.unfence(c.on)
				time.Sleep(3 * time.Second)
				c.collect(c.on.node)
				c.filter(nil)

				if outcome == "commit" {
					z.activate()
				} else {
					c.abort()
				}
				c.eventually("its answer", func() bool { return !Endangered(c.server.fd) }) // as an agent waits
				Unsuspend(c.server.fd)
				c.expect("the user timeout", c.server.socket().get(tcpUserTimeout), timeout)
				c.finish()
			})
		}
	}
}

// Its timer may go off before the answer to its thaw has come.
func TestAThawedSocketIsEndangeredUntilItsClientAnswers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	f.sysctl(f.source.node, "tcp_retries2", "15")
	c := f.dial()
	c.exchange(1000)
	c.must(Suspend(c.server.fd))
	c.filter(loseDownward)
	c.server.write(1000)
	c.eventually("a timeout", func() bool { return c.server.info().Retransmits > 0 })
	c.expect("danger with no user timeout", Endangered(c.server.fd), false)
	c.server.socket().set(tcpUserTimeout, suspended(1, c.on.microseconds))
	c.expect("danger", Endangered(c.server.fd), true)
	c.filter(nil)
	c.eventually("its answer", func() bool { return !Endangered(c.server.fd) })
	c.expect("its state", c.server.info().state(), Established)
}

// A dormant socket retransmits too, so its user timeout may be used up before it is set.
func TestAnActivatedSocketOutlivesATimerThatBeatsItsClientsAnswer(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	c := f.dial()
	c.exchange(1000)
	c.server.socket().set(tcpUserTimeout, suspended(1, c.on.microseconds))
	f.sysctl(c.on.node, "tcp_retries2", "15")
	c.filter(loseDownward)
	c.server.write(1000)
	z := c.dump()
	z.restore()
	f.sysctl(c.on.node, "tcp_retries2", "15")
	c.unfence(c.on)
	c.eventually("a timeout", func() bool { return c.server.info().Retransmits > 0 })
	z.activate()
	before := c.server.info().Retransmits
	c.eventually("the next", func() bool { return c.server.info().Retransmits > before || !Endangered(c.server.fd) })
	c.expect("its state", c.server.info().state(), Established)
	c.filter(nil)
	c.eventually("its answer", func() bool { return !Endangered(c.server.fd) })
	c.expect("its state", c.server.info().state(), Established)
	Unsuspend(c.server.fd)
	c.expect("the user timeout", c.server.socket().get(tcpUserTimeout), uint32(1))
}

// A user timeout counts the time for which a window is shut too, and a frozen socket does not hear it open.
func TestASocketThatWasProbingOutlivesATimerThatBeatsItsClientsAnswer(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"abort", "commit"} {
		t.Run(outcome, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, ipv4)
			f.sysctl(f.source.node, "tcp_retries2", "15")
			f.sysctl(f.target.node, "tcp_retries2", "15")
			c := f.dial()
			c.server.socket().set(tcpUserTimeout, suspended(1, c.on.microseconds))
			c.stuff(c.server)
			c.filter(loseAll)
			z := c.dump()
			if outcome == "commit" {
				z.restore()
			}
			c.client.drain()
			c.unfence(c.on)
			c.eventually("a probe", func() bool { return c.server.info().Probes > 0 })
			if outcome == "commit" {
				z.activate()
			} else {
				c.abort()
			}
			if !Endangered(c.server.fd) { // as an agent does
				Unsuspend(c.server.fd)
			}
			before := c.server.info().Probes
			c.eventually("the next", func() bool { i := c.server.info(); return i.Probes != before || i.state() != Established })
			if state := c.server.info().state(); state != Established {
				t.Fatalf("its state is %v", state)
			}
			c.filter(nil)
			c.eventually("its answer", func() bool { return !Endangered(c.server.fd) })
			c.finish()
		})
	}
}

// Linux 6.12 ends the socket at its second retransmission if the timeout's microseconds have
// overflowed. Later kernels do not, so this does their arithmetic for them.
func TestASuspendedTimeoutIsLongInMicrosecondsToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	f.sysctl(f.source.node, "tcp_retries2", "15")
	c := f.dial()
	s := c.server.socket()
	s.enterRepair()
	s.set(tcpTimestamp, (s.get(tcpTimestamp)+2)|1)
	s.leaveRepair()
	c.exchange(1000)

	for _, own := range []uint32{1, 30_000, 1<<20 - 1, 1 << 20, 1_800_000, 0} {
		s.set(tcpUserTimeout, own)
		c.must(Suspend(s.fd))
		c.must(Suspend(s.fd))
		if left := time.Duration(int32(s.get(tcpUserTimeout)*1000)) * time.Microsecond; c.on.microseconds && left < 15*time.Minute {
			t.Errorf("a timeout of %d ms is suspended for %v", own, left)
		}
		Unsuspend(s.fd)
		c.expect("the user timeout", s.get(tcpUserTimeout), own)
	}

	c.filter(loseDownward)
	c.server.write(1000)
	c.must(Suspend(s.fd))
	c.eventually("three timeouts, or the end", func() bool { i := s.info(); return i.Retransmits >= 3 || i.state() != Established })
	c.move()
	c.expect("the user timeout after a move", c.server.socket().get(tcpUserTimeout), uint32(0))
	c.must(s.err)
	c.finish()
}

// A starved guest can stall a move for two timeouts. The fleet's own settings must allow for that.
func TestASocketThatCountsMicrosecondsOutlivesAStall(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv6).dial()
	s := c.server.socket()
	s.enterRepair()
	s.set(tcpTimestamp, (s.get(tcpTimestamp)+2)|1)
	s.leaveRepair()
	c.must(s.err)
	c.exchange(1000)

	c.filter(loseDownward)
	c.server.write(1000)
	c.eventually("two timeouts, or the end", func() bool { i := s.info(); return i.Retransmits >= 2 || i.state() != Established })
	c.move()
	c.finish()
}
