package portable

import (
	"bytes"
	"net"
	"os"
	"time"

	"github.com/tidewater/relay/internal/poll"
)

// Where nothing can move, a parked connection only has to behave as one. It has a
// goroutine that reads ahead, and another while it has a backlog.

type parking struct {
	waker    *poll.Waker
	deadline time.Time
	readErr  error
	writeErr error
	backlog  []byte
	ending   func() error // CloseWrite or Close, once the backlog is sent
	closed   bool
}

func (c *Conn) Park(wake func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waker = poll.NewWaker(new(poll.Pool), wake)
	c.waker.WakeAt(c.deadline)
	_ = c.tcp.SetDeadline(time.Time{})
	go c.readAhead()
}

func (c *Conn) Wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waker.Wake()
}

func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.backlog)
}

func (c *Conn) readAhead() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for buffer := make([]byte, 4<<10); c.readErr == nil; {
		n := c.awaitInput(buffer)
		c.unread = append(c.unread, buffer[:n]...)
		for c.waker.Wake(); len(c.unread) >= len(buffer) && !c.closed; {
			c.consumed.Wait()
		}
	}
}

// noInput returns why a parked connection has nothing to read.
func (c *Conn) noInput() error {
	switch {
	case c.readErr != nil:
		return c.readErr
	case poll.HasPassed(c.deadline):
		return os.ErrDeadlineExceeded
	}
	return poll.ErrWouldBlock
}

// CheckRoom fails if a Write of n bytes would, for the backlog's sake.
func (c *Conn) CheckRoom(n int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waker != nil && !c.hasRoom(n) {
		return poll.ErrBacklog
	}
	return nil
}

func (c *Conn) hasRoom(n int) bool { return len(c.backlog)+n <= poll.MaxBacklog }

func (c *Conn) writeNow(p []byte) (int, error) {
	switch {
	case c.ending != nil:
		return 0, net.ErrClosed
	case c.writeErr != nil:
		return 0, c.writeErr
	case !c.hasRoom(len(p)):
		return 0, poll.ErrBacklog
	case len(c.backlog) == 0 && len(p) > 0:
		go c.flush()
	}
	c.backlog = append(c.backlog, p...)
	return len(p), nil
}

func (c *Conn) flush() {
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
	c.waker.Wake()
}

// endWith calls end, at once or when the backlog has been sent.
func (c *Conn) endWith(end func() error) error {
	if c.ending = end; len(c.backlog) > 0 {
		return nil
	}
	return end()
}
