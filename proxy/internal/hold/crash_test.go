package hold_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// Its handler may have taken a message for the client, so the next would follow a gap. On the wire this is a Shutdown's drop.
func TestABackendThatDiesInAKeepAliveClosesItsClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, listener := w.dial("Keep-Alive-Interval=1"), w.listener
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		w.answerNext(func() {}, event("TEXT", "m:second"))
		_ = listener.Close()
		close(w.gate)
		panic(http.ErrAbortHandler)
	})
	<-w.gate
	time.Sleep(time.Second) // as a restart takes
	w.startBackend()
	if _, got, err := c.ws.Read(w.ctx); websocket.CloseStatus(err) != websocket.StatusInternalError {
		t.Errorf("got %q and %v", got, err)
	}
}
