//go:build linux

package relay

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Close returns at once, but the library keeps the descriptor until the FIN
// exchange ends. A socket with no descriptor cannot move, so it would either
// hold up a drain or lose what it has not yet delivered.
func (c *conn) Close() error {
	s := c.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case c.handedOff:
		return nil
	case c.spent():
		return c.opError("close", net.ErrClosed)
	}
	if c.abandons() {
		s.listener.config.Logger.Error("relay: a connection that was asked to move was closed instead; answer ErrMoving with Handoff", "client", s.client)
		s.listener.send(abandonedMessage(s))
		s.decline(reasonAbandoned)
	}
	s.close()
	return nil
}

// suspiciousCloses is how many closes in a row after Moving are no coincidence.
const suspiciousCloses = 3

// abandons reports whether it is a move that makes the application close c.
// After ErrMoving that is certain. One that only watches Moving may have
// finished with c just then, above all if the move has completed its last Write.
func (c *conn) abandons() bool {
	s := c.socket
	switch {
	case !c.told || c.stays > 0 || s.broken != nil || s.ended():
		return false
	case c.readMoving:
		return true
	}
	return !c.unblocked && !c.keptWaiting() && s.tcpInfo().State == unix.BPF_TCP_ESTABLISHED && s.listener.unanswered.Add(1) >= suspiciousCloses
}

func (s *socket) close() {
	s.dismiss()
	s.state, s.unread = nil, nil
	s.closed, s.writeClosed = true, true
	s.updateCopy()
	s.interrupt()
	s.unpinLater()
	// With SO_LINGER at zero, the application has asked for a reset.
	if o := s.lingerOption(); o.Onoff != 0 && o.Linger == 0 {
		s.broken = unix.ECONNABORTED
	}
	if !s.lend() {
		s.flush()
		s.proceed()
	}
}

// linger sees a closing socket to its end, unless it is suspended first. It takes mu.
func (s *socket) linger() {
	s.mu.Lock()
	ended := s.awaitEnd()
	s.lingering = false
	if ended {
		s.drop()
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

// Undelivered is for a process that must exit though Retire has failed: see layer.Undelivered.
func (l *listener) Undelivered() (n int) {
	for _, s := range l.held() {
		s.mu.Lock()
		if s.closed && s.usable() {
			n += s.undelivered()
		}
		s.mu.Unlock()
	}
	return n
}

// giveUp prepares a socket to be closed without leaving an orphan for long. A
// client that lacks some of its bytes gets a reset, so that it cannot mistake
// the rest for the whole. One that has them all gets nothing more.
func (s *socket) giveUp(undelivered int) {
	if undelivered > 0 || s.broken != nil {
		s.setLingerOption(&unix.Linger{Onoff: 1})
		s.resetDespiteCopies()
	} else {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_LINGER2, 1)
	}
}
