package hold_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// A backend that restarts behind a socket that stays open leaves requests unread.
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
		_, _ = io.ReadAll(r.Body)
		w.publish("lobby", "joined")
		w.publish("news", "replay")
		<-w.gate
		_, _ = io.WriteString(out, command("subscribe", "lobby"))
		return true
	})
	c.send("join")
	c.expect("goal")
	w.gate <- struct{}{}
	c.expect("replay")
	close(w.gate)
	c.expect("before the backend knew", "joined")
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
			w.onceRead(func() { w.publish("lobby", "joined"); w.publish("news", "goal"); <-w.gate })
			c.send("say " + event("TEXT", "m:snapshot") + command("subscribe", "lobby"))
			c.expect("goal")
			close(w.gate)
			c.expect("snapshot", "joined")
		})
	}
}

func TestAnAnswerThatSubscribesAfterMuchWasPublishedClosesNobody(t *testing.T) {
	t.Parallel()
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
	c.expect("joined")
}
