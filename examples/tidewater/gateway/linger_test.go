package gateway

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
)

// A hastenedConn's read deadline passes when the test says so.
type hastenedConn struct {
	relay.Conn
	expired, closed, dismissed atomic.Bool
}

func (c *hastenedConn) NetConn() relay.Conn { return c.Conn }

func (c *hastenedConn) Read(p []byte) (int, error) {
	if c.expired.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(p)
}

func (c *hastenedConn) SetReadDeadline(t time.Time) error {
	c.expired.Store(false)
	c.dismissed.Store(time.Until(t) > loginTimeout/steps)
	return nil
}

func (c *hastenedConn) Close() error {
	defer c.closed.Store(true)
	return c.Conn.Close()
}

func spinUntil(t *testing.T, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("the gateway did nothing")
		}
	}
}

// outlasts reports whether the connection is still open after so many deadlines.
func (c *hastenedConn) outlasts(t *testing.T, deadlines int) bool {
	for range deadlines {
		c.expired.Store(true)
		c.Wake()
		spinUntil(t, func() bool { return !c.expired.Load() || c.closed.Load() })
	}
	return !c.closed.Load()
}

func TestADismissedClientIsWaitedForWhileItReads(t *testing.T) {
	var first atomic.Pointer[hastenedConn]
	w := newWorldWith(t, backbone.DefaultRetention, func(ln relay.Listener) relay.Listener {
		return wrapping{ln, func(c relay.Conn) relay.Conn {
			if first.CompareAndSwap(nil, &hastenedConn{Conn: c}) {
				return first.Load()
			}
			return c
		}}
	})
	p, conn := w.sleeper(), first.Load()
	messages := w.flood(farTooSlow)
	spinUntil(t, conn.dismissed.Load)

	if !conn.outlasts(t, steps-1) {
		t.Fatal("it was closed early")
	}
	p.send("PING p\n")
	for owed := undelivered(conn); undelivered(conn) == owed; messages = messages[1:] {
		p.want(messages[0])
	}
	if !conn.outlasts(t, steps-1) {
		t.Fatal("it was closed, though it had taken more")
	}
	spinUntil(t, func() bool { return !conn.outlasts(t, steps) }) // now that it has stopped
}
