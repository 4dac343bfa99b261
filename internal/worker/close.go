//go:build linux

package worker

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Close returns at once, but the library keeps the descriptor until the FIN
// exchange ends. A socket with no descriptor cannot move, so it would either
// hold up a drain or lose what it has not yet delivered.
func (c *Conn) Close() error {
	s := c.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case c.handedOff:
		return nil
	case c.spent():
		return c.opError("close", net.ErrClosed)
	}
	if c.closesForMove() {
		c.abandon(errClosedInstead)
	}
	s.close()
	return nil
}

func (s *socket) isOver() bool { return s.broken != nil || s.ended() }

// close closes a client's legs too.
func (s *socket) close() {
	s.markClosed()
	for _, leg := range s.legs() {
		leg.markClosed()
		leg.flush()
	}
	if !s.lend() {
		s.flush()
		s.enter(closing)
	}
}

func (s *socket) markClosed() {
	s.saved, s.unread = nil, nil
	s.closed, s.writeClosed = true, true
	s.unpinLater()
	// With SO_LINGER at zero, the application has asked for a reset.
	if o := s.lingerOption(); o.Onoff != 0 && o.Linger == 0 {
		s.broken = unix.ECONNABORTED
	}
}

// linger sees a closing socket to its end, unless it is suspended first. It takes mu.
func (s *socket) linger() {
	s.mu.Lock()
	ended := s.awaitEnd() && s.awaitHostLegs()
	s.lingering = false
	if ended {
		s.enter(gone)
	}
	s.mu.Unlock()
	if ended {
		s.dispose(func() { s.listener.send(closedMessage(s)) })
	}
}

// awaitEnd discards input, and reports whether the descriptor should now be
// closed. Only the client taking our bytes counts as progress, so one that
// keeps sending cannot keep the descriptor. Time does not count while the client
// is silent: it may be this host that is cut off, and TCP has its own timeout.
// The wait of a Write that a move took over comes on top.
func (s *socket) awaitEnd() bool {
	linger := s.listener.config.Linger
	left, progressed := -1, time.Time{}
	for s.usable() {
		now := time.Now()
		if s.broken == nil && s.ended() {
			return true
		}
		if n := s.undelivered(); n != left || n > 0 && s.unanswered() {
			left, progressed = n, now
		}
		if s.broken != nil || now.Sub(progressed)-s.patience >= linger {
			s.giveUp(left)
			return true
		}
		if nextLook := now.Add(linger / 4); s.in.take() {
			_ = s.in.poll(&nextLook, (*socket).discard)
		}
	}
	return false
}

// sink is never written: MSG_TRUNC makes TCP drop the bytes instead.
var sink [1 << 20]byte

// discard drops some input, and reports whether to look at the socket again.
func (s *socket) discard() bool {
	n, _, _ := unix.Recvfrom(s.fd, sink[:], unix.MSG_TRUNC)
	return n > 0 || s.ended()
}

func (s *socket) ended() bool { return s.tcpInfo().State == unix.BPF_TCP_CLOSE }

// unanswered reports whether the client has ignored a retransmission or a probe.
func (s *socket) unanswered() bool {
	info := s.tcpInfo()
	return info.Retransmits > 0 || info.Probes > 0
}

func (s *socket) tcpInfo() *unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return &unix.TCPInfo{State: unix.BPF_TCP_CLOSE}
	}
	return info
}

// undelivered counts the bytes, and the FIN, that the client has not acknowledged.
func (s *socket) undelivered() int {
	queued, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ)
	return queued + len(s.unflushed)
}

// AwaitDelivery is part of [Stoppable].
func (l *Listener) AwaitDelivery() {
	for _, s := range l.held() {
		s.mu.Lock()
		for s.state == closing && !s.delivered() {
			if s.out.take() { // the kernel wakes writers when the FIN is acknowledged
				_ = s.out.poll(&never, (*socket).delivered)
			}
		}
		s.mu.Unlock()
	}
}

// delivered sends what it can, and reports whether nothing is left that the client could still take.
func (s *socket) delivered() bool {
	return s.flush() && (s.broken != nil || s.undelivered() == 0 || s.ended())
}

// giveUp prepares a socket to be closed without leaving an orphan for long. A
// client that lacks some of its bytes gets a reset, so that it cannot mistake
// the rest for the whole. One that has them all gets nothing more.
func (s *socket) giveUp(undelivered int) {
	if undelivered > 0 || s.broken != nil {
		s.setLingerOption(&unix.Linger{Onoff: 1})
	} else {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_LINGER2, 1)
	}
}
