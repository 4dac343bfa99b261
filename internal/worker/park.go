//go:build linux

package worker

import (
	"errors"
	"os"

	"github.com/tidewater/relay/internal/poll"
)

// A parked conn never waits. Its listener's poller says when input has come
// (package poll), and what the kernel has no room for is its backlog.

var errUnwatched = errors.New("relay: the connection is parked, and cannot be watched for input")

func (c *Conn) Park(wake func()) {
	_ = c.do("park", func(s *socket) {
		c.park(poll.NewWaker(&s.listener.pool, wake))
		c.waker.WakeAt(c.readDeadline)
	})
}

func (c *Conn) park(waker *poll.Waker) {
	s := c.socket
	c.waker = waker
	if err := s.watch(); err != nil {
		s.listener.config.Logger.Error("relay: a parked connection cannot be watched", "client", s.client, "error", err)
	}
	if c.client().isMoving() {
		c.waker.Wake()
	}
}

func (c *Conn) Wake() {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if !c.spent() {
		c.waker.Wake()
	}
}

func (c *Conn) Backlog() int {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if c.spent() || c.socket.broken != nil { // so that the application goes on, and finds out
		return 0
	}
	c.socket.lookAtBacklog()
	return c.socket.backlog()
}

// watch has the listener's poller report the socket's input. The poller outlives every socket.
func (s *socket) watch() error {
	if s.watched {
		return nil
	}
	s.stopWaiting()
	err := s.listener.poller.Watch(s.fd, s.cookie)
	s.watched = err == nil
	return err
}

// notify hears from the poller.
func (l *Listener) notify(cookie uint64, irregular bool) {
	if s := l.lookup(cookie); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.hasInput, s.irregular = true, s.irregular || irregular
		s.wake()
	}
}

// wake has a parked application look at the socket again.
func (s *socket) wake() {
	if s.conn != nil {
		s.conn.waker.Wake()
	}
}

// dismiss spends the conn. Unless it has handed off, a parked one is woken to find that out.
func (s *socket) dismiss() {
	s.conn.stopProbing()
	if s.conn.waker.WakeAt(never); !s.conn.handedOff {
		s.wake()
	}
	s.conn = nil
}

// readNow takes the poller's silence for no input only after TrustPoller: it may be late, and a handler
// may close on ErrWouldBlock. Otherwise hasInput only says which system call to try first.
func (c *Conn) readNow(p []byte) (n int, err error) {
	s := c.socket
	switch {
	case !s.watched:
		return 0, errUnwatched
	case poll.HasPassed(c.readDeadline):
		return 0, os.ErrDeadlineExceeded
	case len(s.unread) == 0 && !s.hasInput && (c.trusting || !poll.Readable(s.fd)):
		return 0, poll.ErrWouldBlock
	}
	fromKernel := len(s.unread) == 0
	s.reading = readCall{p: p}
	done := s.receive()
	n, err, s.reading = s.reading.n, s.reading.err, readCall{}
	if !done {
		s.hasInput = false
		return 0, poll.ErrWouldBlock
	}
	if fromKernel && n > 0 && n < len(p) && !s.irregular {
		s.hasInput = false
	}
	return n, err
}

// CheckRoom fails if a Write of n bytes would, for the backlog's sake.
func (c *Conn) CheckRoom(n int) error {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	return c.checkRoom(n)
}

func (c *Conn) checkRoom(n int) error {
	if c.waker == nil || c.socket.backlog()+n <= poll.MaxBacklog {
		return nil
	}
	if c.socket.lookAtBacklog(); c.socket.backlog()+n > poll.MaxBacklog {
		return poll.ErrBacklog
	}
	return nil
}

// writeNow takes all of p, or none.
func (c *Conn) writeNow(p []byte) error {
	s := c.socket
	if err := c.writeError(); err != nil {
		return err
	}
	if err := c.checkRoom(len(p)); err != nil {
		return err
	}
	if s.backlog() == 0 {
		p = s.writeSome(p)
	}
	if s.broken == nil && len(p) > 0 {
		s.keep(p)
		s.proceed()
	}
	return s.broken
}
