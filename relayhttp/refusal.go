package relayhttp

import (
	"time"

	"github.com/tidewater/relay/internal/layer"
)

// A stream meets the next host's middleware only after its move has committed. If that refuses it, the move has
// cut a client off. So the drain waits to hear, and fails, before the rest are lost in the same way.

// handlerLag is how long a drain waits for a Resumable handler's first word, which may come only with the next event.
// A later refusal is still counted.
const handlerLag = time.Second

// refuse closes a stream that has moved here, and is answered with anything else.
func (x *exchange) refuse() {
	if x.endEvents(); x.stopped.Swap(true) {
		return
	} else if !x.inputEnded.Load() { // or that may be why
		x.conn.blameMove()
	}
	_ = x.conn.Close()
}

func (c *conn) blameMove() { layer.Base(c.inner).Abandon(errNotResumed) }
