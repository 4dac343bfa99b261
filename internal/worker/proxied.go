//go:build linux

package worker

import (
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/internal/workerlink"
)

// These methods are for relay-edge, which passes one parked connection's stream, and its end, to another.

// ServePairs says that each client will have one leg at a time, and has room kept for that.
// Both begin as [sockets.PrepareForPair] leaves them. Call it before the first Accept.
func (l *Listener) ServePairs() {
	l.pairs, l.resets = true, true
	raw, _ := l.file.SyscallConn() // this and Control fail only once it is closed
	_ = raw.Control(func(fd uintptr) { sockets.PrepareForPair(int(fd)) })
}

// JoinPair begins a side's service here. An older worker or agent may have made its socket, which would then drop an urgent byte.
func (c *Conn) JoinPair() {
	_ = c.do("park", func(s *socket) {
		_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
		c.paired = true
	})
}

// closeUnpaired is for a proxy's client that has no pair, as after a failed handshake. A reset could overtake TLS's alert.
func (c *Conn) closeUnpaired() {
	if s := c.socket; s.listener.pairs && !c.paired && s == s.first() {
		s.unpaired = true
		s.setResetOnClose(false)
	}
}

// TrustPoller lets a parked Read return ErrWouldBlock without asking the kernel, if the last one took all that
// there was. A message then costs one system call to read. The poller may be late, so this is
// only for a handler that concludes nothing from ErrWouldBlock, and waits to be woken.
func (c *Conn) TrustPoller() {
	_ = c.do("park", func(*socket) { c.trusting = true })
}

// ParkWithClient parks a leg whose client is parked. They share one wake function, and may set no read deadline.
func (c *Conn) ParkWithClient() {
	_ = c.do("park", func(*socket) { c.park(c.client().waker) })
}

// Failed reports whether a parked connection was reset or has timed out. Read says
// so only after the last input, and not at all after the peer's FIN.
func (c *Conn) Failed() (failed bool) {
	_ = c.do("read", func(s *socket) { failed = s.broken != nil || s.irregular && !s.writeClosed && s.ended() })
	return failed
}

// Undelivered counts the bytes, and the FIN, that the peer has yet to acknowledge, and still may.
func (c *Conn) Undelivered() (n int) {
	_ = c.do("write", func(s *socket) {
		if !s.isOver() {
			n = s.undelivered()
		}
	})
	return n
}

// Reset closes a client and its legs with resets, even if they are asked to move.
func (c *Conn) Reset() {
	defer c.Stay()()
	_ = c.do("close", func(s *socket) {
		for _, m := range s.members() {
			m.restoreLinger()
			m.setLingerOption(&unix.Linger{Onoff: 1})
		}
	})
	_ = c.Close()
}

// SetFormer says whether the listener is open only for connections that it once took, here or elsewhere.
func (l *Listener) SetFormer(former bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.former != former {
		l.former = former
		l.repeatReadyLocked()
	}
}

// SetCrowded says whether the server is near its limit of clients, so that other workers of this host should take some.
func (l *Listener) SetCrowded(crowded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.crowded != crowded {
		l.crowded = crowded
		l.repeatReadyLocked()
	}
}

// SetReachesBackend says whether the server reaches any backend for this listener's clients, or with nil that it does not check.
func (l *Listener) SetReachesBackend(reaches *bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if (l.reaches == nil) != (reaches == nil) || reaches != nil && *l.reaches != *reaches {
		l.reaches = reaches
		l.repeatReadyLocked()
	}
}

// SetRoutes is the same for each of the server's routes, which has the same bit on every gateway.
func (l *Listener) SetRoutes(reached, missed uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.routesReached != reached || l.routesMissed != missed {
		l.routesReached, l.routesMissed = reached, missed
		l.repeatReadyLocked()
	}
}

func (l *Listener) readyLocked() *workerlink.Ready {
	return &workerlink.Ready{Former: l.former, Crowded: l.crowded, ReachesBackend: l.reaches, RoutesReached: l.routesReached, RoutesMissed: l.routesMissed}
}

func (l *Listener) repeatReadyLocked() {
	l.sendLocked(&workerlink.Message{Body: &workerlink.Message_Ready{Ready: l.readyLocked()}})
}

// ResetOnClose chooses between a reset and a FIN, for Close and for the death of the process. Call it again after a move.
func (c *Conn) ResetOnClose(reset bool) {
	_ = c.do("close", func(s *socket) { s.setResetOnClose(reset) })
}

func (s *socket) setResetOnClose(reset bool) {
	var linger unix.Linger
	if reset {
		linger.Onoff = 1
	}
	s.touched = s.touched || reset != s.listener.resets // or the next move would give it the listener's choice
	s.ownLinger = nil
	s.setLingerOption(&linger)
	s.resetOnExit()
}
