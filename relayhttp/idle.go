package relayhttp

import (
	"cmp"
	"net"
	"time"
)

// An idleness gives a keep-alive connection that has moved here the timeouts that it had before.
// net/http takes it for a new one, and would count its wait against the next request.
type idleness struct {
	waiting bool          // for the start of a request
	since   time.Time     // net/http's first Read
	lasted  time.Duration // until that request's deadline has been put off by as much
}

// requestStart is how much of a request ends net/http's own IdleTimeout.
const requestStart = 4

// beginIdling is called with mu held, and so is endIdling.
func (c *conn) beginIdling() {
	if s := c.listener.server; c.idle.waiting && c.idle.since.IsZero() {
		c.idle.since = time.Now()
		c.allow(cmp.Or(s.IdleTimeout, s.ReadTimeout))
	}
}

func (c *conn) endIdling(complete bool) {
	if s := c.listener.server; c.idle.waiting && (complete || len(c.framing.head) >= requestStart) {
		c.idle = idleness{lasted: time.Since(c.idle.since)}
		c.allow(cmp.Or(s.ReadHeaderTimeout, s.ReadTimeout))
	}
}

func (c *conn) allow(timeout time.Duration) {
	if c.leaving {
		return
	}
	if c.deadline = (time.Time{}); timeout > 0 {
		c.deadline = time.Now().Add(timeout)
	}
	_ = c.inner.SetReadDeadline(c.deadline) // if it is closed, the Read will say so
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leaving {
		return net.ErrClosed
	}
	if !t.IsZero() {
		t = t.Add(c.idle.lasted) // the first after a head is for the whole request
	}
	c.deadline, c.idle.lasted = t, 0
	c.current.stir()
	return c.inner.SetReadDeadline(t)
}

func (c *conn) SetDeadline(t time.Time) error {
	return cmp.Or(c.SetReadDeadline(t), c.inner.SetWriteDeadline(t))
}
