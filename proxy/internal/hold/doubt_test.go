package hold_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// expectAfterDoubt takes the header that the backend must get with that message, or "" for none.
func (w *world) expectAfterDoubt(message, doubt string) {
	w.Helper()
	w.expectHeard("TEXT " + message + " ada")
	w.equal(w.doubtAt("TEXT "+message), doubt)
}

func (w *world) doubtAt(event string) string {
	found, _ := w.doubts.Load(event)
	doubt, _ := found.(string)
	return doubt
}

func TestDoubtAddsUpAndMovesUntilTheBackendHasHeardOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience, Outage: patience})
	c, conn := w.dialRaw()
	var requests atomic.Int32
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		later := map[int32][]string{1: {"third", "fourth"}, 2: {"fifth"}}[requests.Add(1)]
		if later == nil {
			out.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		_, _ = io.Copy(io.Discard, r.Body)
		for _, message := range later {
			c.send(message)
		}
		w.eventually(func() bool { return unacknowledged(conn) == 0 })
		panic(http.ErrAbortHandler)
	})
	c.send("second")
	w.eventually(func() bool { return requests.Load() > 2 })
	c.expectClose(1011, "backend failed")
	w.move()
	w.first.Store(nil)
	w.expectAfterDoubt("fifth", "3")
	w.expectHeard("DISCONNECT  ada")
	w.equal(w.doubtAt("DISCONNECT "), "")
}

// The balancer says to continue by itself, and then finds no server.
func TestAClosedClientsMessagesWaitBehindABalancerForAsLongAsItFails(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience, Outage: patience})
	c, conn := w.dialRaw()
	var lateTries atomic.Int32
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "second") {
			c.send("third")
			w.eventually(func() bool { return unacknowledged(conn) == 0 })
		} else if r.Header.Get("Connection-Id") == hold.ProbeID {
			w.proxies[0].LoseWariness()
		} else if lateTries.Add(1); len(body) > 0 {
			w.Errorf("%q went to a balancer that had no server", body)
		}
		out.WriteHeader(http.StatusBadGateway)
		return true
	})
	c.send("second")
	c.expectClose(1011, "backend failed")
	w.eventually(func() bool { return lateTries.Load() > 1 })
	w.first.Store(nil)
	w.expectHeard("nothing")
	w.expectAfterDoubt("third", "1")
}

// The rest of it might have subscribed.
func TestAnAnswerToOpenWithNoMarkedEndIsObeyedAndThenClosesItsClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		_, _ = io.Copy(io.Discard, r.Body)
		w.heard <- "OPEN  "
		conn, _, _ := http.NewResponseController(out).Hijack()
		_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\nOPEN\r\n"+event("TEXT", "welcome"))
		return conn.Close() == nil
	})
	c := w.dial("")
	c.expect("welcome")
	c.expectClose(1011, "backend failed")
	w.expectHeard("DISCONNECT  ")
}
