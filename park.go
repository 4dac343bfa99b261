//go:build linux

package relay

import (
	"os"
)

// A parked conn never waits. Its listener's poller says when input has come
// (poller.go), and what the kernel has no room for is flushed in the background.

func (c *conn) Park(wake func()) {
	_ = c.do("park", func(s *socket) {
		c.waker = &waker{pool: &s.listener.pool, call: wake}
		c.waker.wakeAt(c.readDeadline)
		if err := s.listener.poller.watch(s); err != nil {
			s.failure = err
		}
		if s.asked || c.told {
			c.waker.wake()
		}
	})
}

func (c *conn) Wake() {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if !c.spent() {
		c.waker.wake()
	}
}

func (c *conn) Backlog() int {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if c.spent() || c.socket.broken != nil { // so that the application goes on, and finds out
		return 0
	}
	return len(c.socket.unflushed)
}

// wake has a parked application look at the socket again.
func (s *socket) wake() {
	if s.conn != nil {
		s.conn.waker.wake()
	}
}

// dismiss spends the conn. Unless it has handed off, a parked one is woken to find that out.
func (s *socket) dismiss() {
	if c := s.conn; c != nil {
		if c.waker.wakeAt(never); !c.handedOff {
			c.waker.wake()
		}
		s.conn = nil
	}
}

// readNow never takes the poller's silence for no input: it may be late, and a handler
// may close on ErrWouldBlock. hasInput only says which system call to try first.
func (c *conn) readNow(p []byte) (n int, err error) {
	s := c.socket
	switch {
	case s.failure != nil:
		return 0, s.failure
	case hasPassed(c.readDeadline):
		return 0, os.ErrDeadlineExceeded
	case len(s.unread) == 0 && !s.hasInput && !readable(s.fd):
		return 0, ErrWouldBlock
	}
	fromKernel := len(s.unread) == 0
	s.reading = readCall{p: p}
	done := s.receive()
	n, err, s.reading = s.reading.n, s.reading.err, readCall{}
	if !done {
		s.hasInput = false
		return 0, ErrWouldBlock
	}
	if fromKernel && n > 0 && n < len(p) && !s.irregular {
		s.hasInput = false
	}
	return n, err
}

// writeNow takes all of p, or none.
func (c *conn) writeNow(p []byte) error {
	s := c.socket
	if err := c.writeError(); err != nil {
		return err
	}
	if len(s.unflushed)+len(p) > maxUnflushed {
		return errBacklog
	}
	if len(s.unflushed) == 0 {
		p = s.writeSome(p)
	}
	if s.broken == nil && len(p) > 0 {
		s.keep(p)
		s.proceed()
	}
	return s.broken
}
