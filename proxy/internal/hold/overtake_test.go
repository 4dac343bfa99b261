package hold_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// A backend that restarts behind a socket that stays open leaves requests unread for longer than publications are held.
func TestARequestThatWaitsForARestartingBackendClosesNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 2 * patience})
	c := w.dial("")
	c.echo("first")
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		w.publish("lobby", "before the backend knew")
		w.publish("news", "goal")
		<-w.gate
		w.proxies[0].SetHoldTime(patience) // however slow this machine is from here on
		_, _ = io.ReadAll(r.Body)
		w.publish("lobby", "joined")
		w.publish("news", "replay")
		time.Sleep(100 * time.Millisecond) // in which that would overtake, unless it is held again
		_, _ = io.WriteString(out, command("subscribe", "lobby"))
		return true
	})
	c.send("join")
	c.expect("goal")
	close(w.gate)
	c.expect("joined", "replay")
}

func TestASlowAnswerThatSubscribesClosesNobody(t *testing.T) {
	t.Parallel()
	for name, ignores := range map[string]bool{"a backend that continues": false, "one that ignores Expect": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			c := w.dial("")
			if ignores {
				w.proxies[0].SupposeIgnorance()
			}
			w.onceRead(func() { w.publish("lobby", "joined"); w.publish("news", "goal"); time.Sleep(7 * time.Second) })
			c.send("say " + event("TEXT", "m:snapshot") + command("subscribe", "lobby"))
			c.expect("snapshot", "joined", "goal")
		})
	}
}

func TestPublicationsAreHeldUntilARequestTimesOutByDefault(t *testing.T) {
	t.Parallel()
	if p := newWorld(t, hold.Config{}).proxies[0]; p.HoldTime() <= p.Timeout {
		t.Errorf("they are held for %v, and an answer may take %v", p.HoldTime(), p.Timeout)
	}
}

func TestAnAnswerThatSubscribesAfterMuchWasPublishedClosesNobody(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "L6d")
	w := newWorld(t, hold.Config{Timeout: 2 * patience})
	c, large := w.dial(""), strings.Repeat("x", 400<<10)
	w.onceRead(func() {
		w.publish("lobby", "joined")
		for range 3 {
			w.publish("news", large)
		}
		<-w.gate
	})
	c.send("say " + command("subscribe", "lobby"))
	c.expect(large, large, large)
	close(w.gate)
	if _, _, err := c.ws.Read(c.ctx); err != nil {
		bug.Errorf("%v", err)
	}
}
