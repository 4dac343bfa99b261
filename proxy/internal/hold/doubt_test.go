package hold_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// dialSlowly meets a server that leaves out "100 Continue", since the body is there by the time that it looks.
func (w *world) dialSlowly() client {
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		w.first.Store(nil)
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		_, _ = io.ReadFull(in, make([]byte, len("OPEN\r\n")))
		w.heard <- "OPEN  "
		_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\nOPEN\r\n")
		return true
	})
	return w.dial("")
}

func TestOneSlowOpenDoesNotStopAProxyAskingForGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.dialSlowly()
	c := w.dial("")
	w.dropLate(time.Second)
	c.echo("first")
}

func TestOneSlowOpenIsForgivenThoughNoOtherFollows(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "W74b")
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dialSlowly()
	w.dropLate(10 * time.Second)
	c.send("first")
	if _, _, err := c.ws.Read(w.ctx); err != nil {
		bug.Errorf("the message was sent unasked, and lost: %v", err)
	}
}

// Both servers are on one path. The second has changed the proxy's mind, and the first still ignores Expect.
func TestAProxyThatWasWrongToChangeItsMindGoesBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 5 * time.Second, Outage: patience})
	c := w.dialSlowly()
	w.dial("")
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		message := event("TEXT", "first")
		if _, err := io.ReadFull(in, make([]byte, len(message))); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\n"+event("TEXT", "heard"))
		}
		return true
	})
	c.send("first")
	c.expect("heard")
}
