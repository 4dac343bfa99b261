package hold_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAClientsCloseFollowsAllThatWasConfirmed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"the log returns", "the client moves", "the backend hangs"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			path := w.cutOffLog()
			_, conn := w.dialRaw()
			outage := time.Second
			if name == "the backend hangs" {
				w.onceRead(func() { w.heard <- "read"; <-w.ctx.Done(); panic(http.ErrAbortHandler) })
				outage += 3 * time.Second // for which the proxy awaits its reply
			}
			path.Hold()
			w.publish("news", "a")
			_, _ = io.WriteString(conn, closeFrame)
			w.nextHeard()
			if time.Sleep(outage); name == "the client moves" {
				w.move()
			} else {
				path.Release()
			}
			w.expectBytes(conn, "\x81\x01a\x88\x02\x03\xe8")
		})
	}
}

func TestAClientsCloseIsNotCleanIfTheLogStaysAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	_, conn := w.dialRaw()
	path.Hold()
	w.publish("news", "a")
	_, _ = io.WriteString(conn, closeFrame)
	w.expectBytes(conn, "\x88\x23\x03\xf3the message log cannot be reached")
	w.expectHeard("CLOSE \x03\xe8 ada")
}
