package hold_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func (w *world) intercept(f func(http.ResponseWriter, *http.Request) bool) { w.first.Store(&f) }

func (c client) echo(text string) {
	c.Helper()
	c.send(text)
	c.equal(c.read(), text)
	c.expectHeard("TEXT " + text + " ada")
}

// That is what a backend does to some requests as it stops.
func TestARequestThatTheBackendDropsUnreadIsSentAgain(t *testing.T) {
	w := newWorld(t, hold.Config{Timeout: 3 * patience, Outage: patience})
	c := w.dial("")
	c.echo("first")
	var requests atomic.Int32
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		if requests.Add(1) > 2 {
			return false
		}
		conn, _, _ := http.NewResponseController(out).Hijack()
		return conn.Close() == nil
	})
	c.echo("second")
	c.echo("third")
}

func TestAMessageIsNeverSentToABackendThatHasNotAskedForIt(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	for name, stop := range map[string]func(http.ResponseWriter){
		"it drops the request late": func(out http.ResponseWriter) {
			time.Sleep(timeout / 2)
			conn, _, _ := http.NewResponseController(out).Hijack()
			conn.Close()
		},
		"it says nothing": func(out http.ResponseWriter) {
			conn, in, _ := http.NewResponseController(out).Hijack()
			defer conn.Close()
			_, _ = io.Copy(io.Discard, in)
		},
		"it says that it is unavailable": func(out http.ResponseWriter) { out.WriteHeader(http.StatusServiceUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: timeout})
			c := w.dial("")
			c.echo("first")
			w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
				w.first.Store(nil)
				stop(out)
				return true
			})
			c.echo("second")
		})
	}
}

// dropLate has the backend drop its next request unread, after a time, or once its body comes.
func (w *world) dropLate(after time.Duration) {
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		w.first.Store(nil)
		conn, in, _ := http.NewResponseController(out).Hijack()
		_ = conn.SetReadDeadline(time.Now().Add(after))
		_, _ = in.Peek(1)
		return conn.Close() == nil
	})
}

func TestAProxyWhoseClientsHaveAllMovedInSendsNothingUnasked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	c := w.dial("")
	c.echo("first")
	w.move()
	w.dropLate(2 * time.Second)
	c.echo("second")
	w.equal(w.probes.Load(), int32(0))
}

func TestAProxysFirstMessageIsSentAgainIfItIsDroppedUnread(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	c := w.dial("")
	w.dropLate(10 * time.Second)
	c.send("first")
	if _, _, err := c.ws.Read(w.ctx); err != nil {
		t.Errorf("the message was sent unasked, and lost: %v", err)
	}
}

func TestAMessageThatFollowsOneInDoubtSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	c, conn := w.dialRaw()
	w.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		_, _ = io.Copy(io.Discard, r.Body)
		c.send("third")
		w.eventually(func() bool { return unacknowledged(conn) == 0 })
		panic(http.ErrAbortHandler)
	})
	c.send("second")
	c.expectClose(1011, "backend failed")
	w.expectAfterDoubt("third", "1")
	w.expectHeard("DISCONNECT  ada")
}

func TestAMessageThatHasWaitedInVainIsNotSentUnaskedAfterAMove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 3 * time.Second})
	c := w.dial("")
	c.echo("first")
	var requests, sentUnasked atomic.Int32
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		requests.Add(1)
		conn, in, _ := http.NewResponseController(out).Hijack()
		if _, err := in.Peek(1); err == nil {
			sentUnasked.Add(1)
		}
		return conn.Close() == nil
	})
	c.send("second")
	w.eventually(func() bool { return requests.Load() > 0 })
	w.move() // which waits until that request has been withdrawn
	before := requests.Load()
	w.eventually(func() bool { return requests.Load() > before })
	w.first.Store(nil)
	w.equal(c.read(), "second")
	w.equal(sentUnasked.Load(), int32(0))
}

func TestAMessageIsNotSentUnaskedToABackendThatHasHung(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 3 * time.Second})
	hung := w.dial("")
	w.dropLate(patience)
	hung.echo("first")
	c := w.dial("")
	w.dropLate(2 * time.Second)
	c.echo("second")
	w.equal(w.probes.Load(), int32(0))
}

// Anybody can ask for a WebSocket at a path where the backend serves a page, and reads no body.
func TestAPageDoesNotTeachAProxyThatTheBackendNeverContinues(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		w.first.Store(nil)
		_, _ = io.WriteString(out, "<html>")
		return true
	})
	if _, _, err := websocket.Dial(w.ctx, "ws://"+w.here.Addr().String(), nil); err == nil { //nolint:bodyclose // Dial owns it
		t.Fatal("a page has opened a WebSocket")
	}
	c := w.dial("")
	w.dropLate(time.Second)
	c.echo("first")
}
