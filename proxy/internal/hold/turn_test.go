package hold_test

import (
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAnOpenThatWaitsForItsTurnIsGivenNothingOlderThanItsRequest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Calls: 1, Timeout: 2 * patience})
	w.dial("").send("wait")
	w.expectHeard("TEXT wait ada")
	opened := make(chan *websocket.Conn, 1)
	go func() {
		ws, _, err := websocket.Dial(w.ctx, "ws://"+w.here.Addr().String(), nil) //nolint:bodyclose // Dial owns it
		if err != nil {
			t.Error(err)
		}
		opened <- ws
	}()
	time.Sleep(time.Second) // for it to reach the queue; if it is later, it has less to be given
	w.publish("news", "too early")
	close(w.gate)
	if ws := <-opened; ws != nil {
		defer ws.CloseNow() //nolint:errcheck // the test is over
		w.publish("news", "next")
		client{w, ws}.expect("next")
	}
}
