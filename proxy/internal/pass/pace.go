package pass

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

const (
	// stallTimeout ends a response that the client has stopped taking, or the backend has stopped sending.
	stallTimeout = time.Minute
	// stallLooks is how often in that time the proxy looks at what the client has taken.
	stallLooks = 60
)

// A pace keeps the write deadline ahead of a response that is moving. Writes alone do not show
// that: Linux wakes a writer only when a third of the send buffer is free, which can be over a megabyte.
type pace struct {
	wire    Wire
	control *http.ResponseController
	stall   time.Duration

	mu    sync.Mutex
	timer *time.Timer // nil before the body, and once stopped
	at    time.Time   // of the last look or renewal
	taken uint64      // by the last look
}

// renew gives the client its full time for the next part.
func (p *pace) renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.at = time.Now()
	_ = p.control.SetWriteDeadline(p.at.Add(p.stall))
	if p.timer == nil {
		p.timer = time.AfterFunc(p.stall/stallLooks, p.look)
	}
}

// look dates any progress as early as it can have been, so that a client that stops gets no extra time.
func (p *pace) look() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer == nil {
		return
	}
	if taken := p.wire.acknowledged(); taken > p.taken {
		p.taken = taken
		_ = p.control.SetWriteDeadline(p.at.Add(p.stall))
	}
	p.at = time.Now()
	p.timer.Reset(p.stall / stallLooks)
}

// stop leaves the deadline to whatever follows on the connection.
func (p *pace) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
}

type pacedBody struct {
	io.ReadCloser
	pace *pace
}

func (b pacedBody) Read(p []byte) (int, error) {
	stalled := awake.AfterFunc(b.pace.stall, func() { _ = b.Close() })
	n, err := b.ReadCloser.Read(p)
	stalled.Stop()
	b.pace.renew()
	return n, err
}
