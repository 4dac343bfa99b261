package hold_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

var rejoin, snapshot = command("subscribe", "news"), event("TEXT", "m:snapshot")

func TestNoUpdatePrecedesTheSnapshotOfAChannelThatTheClientHad(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	for _, answer := range []string{
		rejoin + snapshot, snapshot + rejoin, command("unsubscribe", "news") + rejoin + snapshot,
		command("unsubscribe", "hall") + rejoin + snapshot, rejoin + snapshot + command("unsubscribe", "hall"),
	} {
		c := w.dial("")
		c.control(`{"type":"subscribe","channel":"hall"}`)
		w.during(func() { w.publish("news", "older"); <-w.gate })
		w.afterThat(func() { w.publish("news", "update") })
		c.send("say " + answer)
		c.expect("older")
		w.gate <- struct{}{}
		w.nextHeard()
		w.move()
		w.publish("news", "next")
		c.expect("snapshot", "update", "next")
	}
}

// afterThat is onceRead, for the request that during has just been called for.
func (w *world) afterThat(f func()) {
	unread := *w.first.Load()
	w.onceRead(f)
	read := *w.first.Load()
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool { return unread(out, r) || read(out, r) })
}

func TestASnapshotThatWasOvertakenIsNotSent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("news", "update"); <-w.gate })
	c.send("say " + rejoin + snapshot)
	c.expect("update")
	close(w.gate)
	if _, got, err := c.ws.Read(w.ctx); websocket.CloseStatus(err) != websocket.StatusInternalError {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestASlowAnswerThatSubscribesAgainClosesNobodyNeedlessly(t *testing.T) {
	t.Parallel()
	for busy, answer := range map[string]string{"news": rejoin, "hall": rejoin + snapshot} {
		w := newWorld(t, hold.Config{Timeout: patience})
		c := w.dial("")
		c.control(`{"type":"subscribe","channel":"hall"}`)
		w.onceRead(func() { w.publish(busy, "update"); <-w.gate })
		c.send("say " + answer)
		c.expect("update")
		close(w.gate)
		if w.nextHeard(); busy == "hall" {
			c.expect("snapshot")
		}
		c.echo("still here")
	}
}

// Only the handler is told when the kernel has room again, and that is waiting for the backend.
func TestAClientCatchesUpWhileTheBackendHasItsRequest(t *testing.T) {
	t.Parallel()
	const count = 8
	w := newWorld(t, hold.Config{Timeout: patience})
	narrow := w.narrowPath()
	c, conn := w.dialRaw()
	narrow(conn)
	c.send("wait")
	w.expectHeard("TEXT wait ada")
	for range count {
		w.publish("news", strings.Repeat("x", 256<<10))
	}
	for range count {
		w.equal(len(c.read()), 256<<10)
	}
}

func TestAReplyFollowsWhatWasHeldForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, listener := w.dial(""), w.dial("")
	w.onceRead(func() { w.publish("news", "part"); <-w.gate })
	c.send("done")
	listener.expect("part")
	close(w.gate)
	c.expect("part", "done")
}
