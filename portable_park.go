package relay

import (
	"bytes"
	"net"
	"os"
	"time"
)

// Where nothing can move, a parked connection only has to behave as one. It has a
// goroutine that reads ahead, and another while it has a backlog.

type portableParking struct {
	waker    *waker
	deadline time.Time
	readErr  error
	writeErr error
	backlog  []byte
	ending   func() error // CloseWrite or Close, once the backlog is sent
	closed   bool
}

func (c *portableConn) Park(wake func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waker = &waker{pool: new(pool), call: wake}
	c.waker.wakeAt(c.deadline)
	_ = c.tcp.SetDeadline(time.Time{})
	go c.readAhead()
}

func (c *portableConn) Wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waker.wake()
}

func (c *portableConn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.backlog)
}

func (c *portableConn) readAhead() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for buffer := make([]byte, 4<<10); c.readErr == nil; {
		n := c.awaitInput(buffer)
		c.unread = append(c.unread, buffer[:n]...)
		for c.waker.wake(); len(c.unread) >= len(buffer) && !c.closed; {
			c.consumed.Wait()
		}
	}
}

// noInput returns why a parked connection has nothing to read.
func (c *portableConn) noInput() error {
	switch {
	case c.readErr != nil:
		return c.readErr
	case hasPassed(c.deadline):
		return os.ErrDeadlineExceeded
	}
	return ErrWouldBlock
}

func (c *portableConn) writeNow(p []byte) (int, error) {
	switch {
	case c.ending != nil:
		return 0, net.ErrClosed
	case c.writeErr != nil:
		return 0, c.writeErr
	case len(c.backlog)+len(p) > maxUnflushed:
		return 0, errBacklog
	case len(c.backlog) == 0 && len(p) > 0:
		go c.flush()
	}
	c.backlog = append(c.backlog, p...)
	return len(p), nil
}

func (c *portableConn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.backlog) > 0 && c.writeErr == nil {
		p := bytes.Clone(c.backlog)
		c.mu.Unlock()
		_, err := c.tcp.Write(p)
		c.mu.Lock()
		c.backlog, c.writeErr = c.backlog[len(p):], err
	}
	if c.backlog = nil; c.ending != nil {
		_ = c.ending()
	}
	c.waker.wake()
}

// endWith calls end, at once or when the backlog has been sent.
func (c *portableConn) endWith(end func() error) error {
	if c.ending = end; len(c.backlog) > 0 {
		return nil
	}
	return end()
}
