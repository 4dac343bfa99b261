//go:build linux

package worker

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// A move goes only as fast as its connections are known to be served. Only the application can take an arrival up, by
// reading or writing it, and no timer does. If it then closes one, the agent is told that too, and judges by how many.

const (
	// aGlance is how long a handler that waits for a move, and does nothing else, holds up the next step of this one.
	aGlance = 100 * time.Millisecond
	// longestGlance is for how long the move is blamed if such a handler gives up. It may rightly wait for hours.
	longestGlance = 10 * time.Second
)

// Resuming is part of [Base].
func (c *Conn) Resuming() (done func()) {
	_ = c.do("resume", func(*socket) { c.resuming++ })
	return sync.OnceFunc(func() {
		_ = c.do("resume", func(s *socket) { c.resuming, s.resumedAt = c.resuming-1, 0 })
	})
}

// AwaitTakeUp says that c is parked before its application has looked at it, so that parking shows nothing.
// It reports whether c has yet to be taken up.
func (c *Conn) AwaitTakeUp() (untouched bool) {
	_ = c.do("resume", func(s *socket) { s.parkedEarly, untouched = true, c.isUntouched() })
	return untouched
}

// TakeUp says that the application has carried on with c, though it may have neither read nor written.
func (c *Conn) TakeUp() { _ = c.do("resume", func(s *socket) { s.resumedAt = 0 }) }

// waits reports whether the application has done all that one does which has nothing to read or write.
func (c *Conn) waits() bool {
	return c.moving != nil || c.waker != nil && !c.socket.parkedEarly || c.socket.pinned != "" ||
		slices.ContainsFunc(c.socket.members(), func(m *socket) bool { return m.conn != nil && m.conn.tried })
}

// isUntouched reports whether c has been resumed, and its application has yet to take it up.
func (c *Conn) isUntouched() bool {
	at := c.socket.resumedAt
	return at != 0 && (!c.waits() || time.Since(processStart)-at < longestGlance)
}

// A standing is how far an arrival has come.
type standing uint8

const (
	takenUp standing = iota // or closed, or passed on
	resuming
	waiting
)

func (s *socket) standing() standing {
	switch c := s.conn; {
	case c != nil && c.resuming > 0, s.suspended() && s.adopted && !s.closed:
		return resuming
	case !s.usable() || s.closed || s.resumedAt == 0:
		return takenUp
	case c == nil || !c.waits() || time.Since(processStart)-s.resumedAt < aGlance:
		return resuming
	}
	return waiting
}

// reportArrived says how many of the sockets have yet to be taken up.
func (l *Listener) reportArrived(y *workerlink.Yield) {
	m := declinedMessage(y)
	for _, cookie := range y.GetArrived() {
		if s := l.lookup(cookie); s != nil {
			s.report(m.GetDeclined())
		}
	}
	l.send(m)
}

// report takes mu.
func (s *socket) report(d *workerlink.Declined) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dropped { // perhaps while there was no agent
		s.listener.sendClosing(s)
	}
	switch s.standing() {
	case resuming:
		d.Resuming++
	case waiting:
		d.Waiting++
	case takenUp:
	}
}

// noteClosing is called as the application closes c, or its own half. The end of a brief connection says too little to be worth a message.
func (c *Conn) noteClosing() {
	s := c.socket
	arrival := s.adopted && c.resumed && !c.told && c == c.client()
	if s.writeClosed || !arrival && time.Since(processStart)-s.acceptedAt < aMoment {
		return
	}
	hasEnded := func(m *socket) bool { return m.broken != nil || m.tcpInfo().State != unix.BPF_TCP_ESTABLISHED }
	s.dropped = arrival && !c.abandoned && c.stays == 0 && !c.paired && !s.cameOwing && !slices.ContainsFunc(s.members(), hasEnded)
	s.listener.sendClosing(s)
}

func (l *Listener) sendClosing(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closingsTakenBy == l.link {
		l.sendLocked(&workerlink.Message{Body: &workerlink.Message_Closing{Closing: &workerlink.Closing{Socket: s.cookie, Dropped: s.dropped}}})
	}
}

func (l *Listener) noteAgentTakesClosings(takes bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if takes {
		l.closingsTakenBy = l.link
	}
}
