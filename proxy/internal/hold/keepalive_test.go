package hold_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAKeepAliveThatMeetsARestartClosesNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("Keep-Alive-Interval=1")
	var refused atomic.Bool
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength > 0 {
			return false
		}
		out.WriteHeader(http.StatusServiceUnavailable)
		refused.Store(true)
		return true
	})
	w.eventually(refused.Load)
	c.send("still here")
	c.expect("still here")
	w.check(w.backend.Shutdown(w.ctx))
	time.Sleep(1500 * time.Millisecond) // in which one finds no listener
	w.startBackend()
	c.send("and here")
	c.expect("and here")
}

// That request had no messages, so later ones follow no gap.
func TestAKeepAliveThatFailsCostsNoMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, conn := w.dialRaw()
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if out.Header().Set("Keep-Alive-Interval", "1"); r.ContentLength > 0 {
			return false
		}
		w.first.Store(nil)
		c.send("buy 100")
		w.eventually(func() bool { return unacknowledged(conn) == 0 })
		out.WriteHeader(http.StatusInternalServerError)
		return true
	})
	c.echo("second")
	c.expectClose(1011, "backend failed")
	w.expectHeard("TEXT buy 100 ada")
	w.expectHeard("DISCONNECT  ada")
}

// The balancer says to continue by itself, and then finds no server.
func TestABalancersFailureClosesOnlyTheFirstClientToMeetIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	first, talker, idle := w.dial(""), w.dial(""), w.dial("Keep-Alive-Interval=1")
	var skipped atomic.Int32
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength == 0 && skipped.Load() == 0 { // a keep-alive must not be the first
			return false
		} else if r.URL.RawQuery != "" {
			skipped.Add(1)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		out.WriteHeader(http.StatusBadGateway)
		return true
	})
	first.send("lost")
	first.expectClose(1011, "backend failed")
	talker.send("kept")
	w.eventually(func() bool { return skipped.Load() > 0 })
	w.first.Store(nil)
	talker.expect("kept")
	idle.send("still here")
	idle.expect("still here")
}
