package hold_test

import (
	"io"
	"net/http"
	"testing"
	"time"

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
