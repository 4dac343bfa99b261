package pass

import (
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// cutSilence is longer than a client's TCP is silent while it answers the keepalives, which come every 15 s.
const cutSilence = 18 * time.Second

// A stage is a part of the wait for a request's head. Each ends with a look at the socket.
type stage int

const (
	firstHead stage = iota
	firstHeadsEnd
	laterHead
	begunHead
	tooLate
)

var stageTimes = [...]time.Duration{firstHead: headTimeout / 3 * 2, firstHeadsEnd: headTimeout / 3, laterHead: idleTimeout, begunHead: headTimeout}

// next takes how long the client's TCP has sent nothing at all, and no data.
func (s stage) next(silent, quiet time.Duration) stage {
	switch {
	case s <= firstHeadsEnd && silent > cutSilence: // it may be this gateway that is cut off. TCP ends a client that has gone
		return laterHead
	case s == firstHead:
		return firstHeadsEnd
	case s == laterHead && quiet < headTimeout:
		return begunHead
	}
	return tooLate
}

// awaitHead needs the lock.
func (c *client) awaitHead(s stage) {
	wait := c.waits
	c.idle = awake.AfterFunc(stageTimes[s], func() {
		next := s.next(silence(c.conn))
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.waits == wait && next == tooLate {
			c.expire()
		} else if c.waits == wait {
			c.awaitHead(next)
		}
	})
}
