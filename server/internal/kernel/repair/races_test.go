package repair

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func (c *conn) clientResets() {
	s := c.client.socket()
	s.disconnect()
	c.must(s.err)
}

func (c *conn) awaitHeld() {
	c.eventually("a held packet", func() (held bool) { c.with(func() { held = len(c.held) > 0 }); return held })
}

// expectUsable checks that the server's socket is as its application left it.
func (c *conn) expectUsable() {
	c.Helper()
	s := c.server.socket()
	c.expect("TCP_REPAIR", s.get(tcpRepair), uint32(0))
	c.expect("SO_REUSEADDR", s.get(soReuseAddr), uint32(1))
	c.expect("SO_OOBINLINE", s.get(soOOBInline), uint32(0))
	if s.has(soPeekOff) {
		c.expect("SO_PEEK_OFF", int32(s.get(soPeekOff)), int32(-1))
	}
	c.must(s.err)
}

func inEachOutcome(t *testing.T, test func(f *fleet, resume func(frozen))) {
	t.Parallel()
	for name, resume := range map[string]func(frozen){"commit": frozen.commit, "abort": frozen.abort} {
		t.Run(name, func(t *testing.T) { inEachFamily(t, func(f *fleet) { test(f, resume) }) })
	}
}

func TestClientClosesDuringTheFreeze(t *testing.T) {
	inEachOutcome(t, func(f *fleet, resume func(frozen)) {
		z := f.dial().dump()
		z.client.write(500)
		z.client.closeWrite()
		z.awaitHeld()
		resume(z)
		z.server.reaches(CloseWait)
		z.finish()
	})
}

func TestClientResetsDuringTheFreeze(t *testing.T) {
	inEachOutcome(t, func(f *fleet, resume func(frozen)) {
		z := f.dial().dump()
		z.clientResets()
		z.awaitHeld()
		resume(z)
		_, err := unix.Read(z.server.fd, make([]byte, 1))
		z.expect("the application's read", err, unix.ECONNRESET)
	})
}

// Segments keep arriving while the socket is dumped. Any snapshot must still
// show one moment.
func TestSegmentsSlipIn(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		first := c.dump().snap
		local, remote := first.Ends()
		const size = 5000
		var done atomic.Bool
		go func() {
			defer done.Store(true)
			for i := range size {
				c.on.sendHint(segment{
					from: remote, to: local, seq: first.Receive.Seq + uint32(i), ack: first.Send.Seq,
					flags: flagACK, window: 100, payload: contentAt(i, 1),
				})
			}
		}()
		for last := false; !last; {
			last = done.Load()
			snap, err := c.on.Dump(c.server.fd, DumpOptions{Insist: true})
			if errors.Is(err, ErrNotNow) {
				continue
			}
			c.must(err)
			c.expect("unread data", digest(snap.Receive.Data), digest(contentAt(0, int(snap.Receive.Seq-first.Receive.Seq))))
		}
	})
}

func diePeeking(last func(*socket)) func(*socket) {
	return func(s *socket) {
		s.enterRepair()
		if s.queueEnd(receiveQueue); s.has(soPeekOff) {
			s.set(soPeekOff, 7)
			last(s)
		}
	}
}

// Each case leaves the source's socket as an agent's death would.
func TestThawAfterAKill(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		for name, die := range map[string]func(*socket){
			"before the dump":     func(*socket) {},
			"in repair mode":      (*socket).enterRepair,
			"peeking":             diePeeking(func(*socket) {}),
			"at an urgent byte":   diePeeking((*socket).borrowInline),
			"on the send queue":   func(s *socket) { s.enterRepair(); s.queueEnd(sendQueue); s.push() },
			"leaving repair mode": func(s *socket) { s.enterRepair(); s.set(tcpRepair, unix.TCP_REPAIR_OFF) },
		} {
			f.run(name, func(f *fleet) {
				c := f.dial()
				c.leaveUnread(3000)
				c.freeze()
				c.server.write(3000)
				s := c.server.socket()
				die(s)
				c.must(s.err)
				c.abort()
				c.abort()
				c.expectUsable()
				c.finish()
			})
		}
	})
}

func TestActivateCanBeRepeated(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.leaveUnread(3000)
		c.stuff(c.server)
		z := c.dump()
		z.restore()
		c.openGate()
		c.server.socket().set(tcpRepair, unix.TCP_REPAIR_OFF) // the first agent got this far
		for range 3 {
			z.activate()
			c.expectUsable()
			c.exchange(1000)
		}
		c.finish()
	})
}

func TestDiscardIsSilentAndFreesTheTuple(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.leaveUnread(3000) // an ordinary close would send a reset
		z := c.dump()
		duplicate, err := unix.FcntlInt(uintptr(c.server.fd), unix.F_DUPFD_CLOEXEC, 0)
		c.must(err)
		defer unix.Close(duplicate)

		err = c.on.Enter(func() error { _, err := c.on.Restore(z.snap, 0); return err })
		c.expect("a restore beside the source's socket fails", errors.Is(err, unix.EADDRNOTAVAIL), true)
		c.unfence(c.on)
		z.commit()
		c.must(Discard(duplicate))
		c.move()
		c.finish()
	})
}

// Without timestamps, the kernel will not connect over a TIME_WAIT.
func TestRestoreOverTimeWait(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		f.sysctl(f.clientNode, "tcp_timestamps", "0")
		f.sysctl(f.target.node, "tcp_rfc1337", "1") // if the client repeats its FIN, it resets the second ACK, which would end TIME_WAIT
		samePort := func(e *end) {
			e.set(unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
			f.must(unix.Bind(e.fd, toSockaddr(netip.AddrPortFrom(f.addressing.client, 4000))))
		}
		old := f.dial(samePort)
		old.move()
		old.finish()

		f.reset()
		z := f.dial(samePort).dump()
		state, err := f.target.diag.Lookup(z.snap.Ends())
		f.must(err)
		f.expect("on the target", state, sockdiag.TimeWait)
		z.commit()
		z.finish()
	})
}

func TestListenerRestartsBesideMovedSockets(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.move()
		f.must(unix.Shutdown(f.target.listener, unix.SHUT_RD))
		f.listenOn(f.target.node, unix.IPPROTO_TCP, servicePort)
		c.finish()
	})
}
