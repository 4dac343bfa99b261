package hold_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// That is how a slow reader looks, and a backend across a cut.
func TestAMinutesSilenceEndsNoTransfer(t *testing.T) {
	t.Parallel()
	const size = 2 << 20
	w := newWorld(t, hold.Config{Timeout: patience})
	narrow := w.narrowPath()
	c, closing := w.dialRaw()
	narrow(closing)
	w.answerNext(func() { w.heard <- "read" }, pages(4, size/4)+event("CLOSE", "\x0f\xa0"))
	c.send("all")
	w.nextHeard()
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet {
			return false
		} else if sendPart(out, "hello\n"); r.URL.Path == "/silent" {
			<-w.gate
		}
		sendPart(out, strings.Repeat("x", 8*size))
		return true
	})
	bodies := map[*net.TCPConn]io.Reader{}
	for _, path := range []string{"/unread", "/silent"} {
		conn := w.fleet.Dial(w.here)
		w.check(conn.SetReadBuffer(64 << 10))
		bodies[conn] = w.askRaw(conn, path, "1.1")
	}
	time.Sleep(67 * time.Second)
	close(w.gate)
	c.send("crossing")
	w.expectHeard("TEXT crossing ada")
	c.expectPages(4, size/4)
	for conn, body := range bodies {
		w.check(conn.SetDeadline(time.Now().Add(patience)))
		n, err := io.Copy(io.Discard, body)
		w.check(err)
		w.equal(int(n), 8*size)
	}
}
