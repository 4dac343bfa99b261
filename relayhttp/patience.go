package relayhttp

import (
	"sync"
	"time"

	"github.com/tidewater/relay/internal/layer"
)

const (
	// defaultGrace is how long a client may keep a drain waiting by its own choice, as in a handshake.
	defaultGrace = 15 * time.Second
	// progress is how much of a body earns it that time again.
	progress = 1 << 10
)

// readOwed reads what the client owes before the connection can move: the rest of a head that is too long
// to travel, or a body that no ReadTimeout bounds. Only the time for which a drain waits is counted.
func (c *conn) readOwed(p []byte) (int, error) {
	grace, before := c.listener.grace, layer.HeldUp(c.inner)
	c.mu.Lock()
	owed := c.owed
	c.mu.Unlock()
	stop := c.whenHeldUp(before+grace-owed, c.end)
	n, err := c.inner.Read(p)
	stop()
	owed += layer.HeldUp(c.inner) - before
	c.mu.Lock()
	if c.framing.part != inHead {
		owed -= time.Duration(n) * (grace / progress)
	}
	c.owed = max(0, owed)
	c.mu.Unlock()
	if owed >= grace {
		c.end()
	}
	return n, err
}

// end closes a connection that is staying.
func (c *conn) end() { _ = c.Close() }

// whenHeldUp calls f once the connection has kept drains waiting for limit, unless stop is called first.
func (c *conn) whenHeldUp(limit time.Duration, f func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	interval := c.listener.grace / 15
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(interval, func() {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case timer == nil:
		case layer.HeldUp(c.inner) >= limit:
			f()
		default:
			timer.Reset(interval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}
