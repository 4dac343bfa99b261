package edge

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tidewater/relay/proxy/edge/http1"
	"github.com/tidewater/relay/proxy/internal/awake"
)

const (
	// maxHeadTime is from a head's first byte to its last.
	maxHeadTime = 30 * time.Second
	// maxBodyTime is how long a head waits for a small body. Its client may be waiting for an answer, so the head then goes alone.
	maxBodyTime = time.Second
	// maxLegless is how long a client with no leg may send no request, unless the idle timeout is shorter. With a leg, the backend decides.
	maxLegless = time.Minute
	// maxClosing is how long a client has to close its own half.
	maxClosing = 30 * time.Second
)

// An awaited is what a client that speaks HTTP has a bounded time to send.
type awaited byte

const (
	forNothing awaited = iota
	forRequest
	forHead
	forClose
	forBody
)

// A wait is that time. A move does not restart it.
type wait struct {
	what  awaited
	limit awake.Limit
	timer *time.Timer
}

// begin does nothing if that is what it waits for already.
func (w *wait) begin(what awaited, d time.Duration, p *pair) {
	if w.what != what {
		w.stop()
		w.what, w.limit = what, awake.After(d)
		w.resume(p)
	}
}

func (w *wait) resume(p *pair) {
	if w.what != forNothing {
		w.timer = time.AfterFunc(w.limit.Left(), p.client.conn.Wake)
	}
}

func (w *wait) stop() {
	if w.timer != nil {
		w.timer.Stop()
	}
	*w = wait{}
}

func (p *pair) timeFor(what awaited) time.Duration {
	switch what {
	case forRequest:
		return min(maxLegless, cmp.Or(p.listener.routeFor(p.client.conn).IdleTimeout, maxLegless))
	case forHead:
		return p.listener.edge.maxHeadTime
	default:
		return maxClosing
	}
}

func (p *pair) heedWait() error {
	w := &p.web.wait
	if p.web.closing {
		w.begin(forClose, maxClosing, p)
	} else if w.what == forBody {
		w.timer.Reset(w.limit.Left()) // the process may have been paused
		return nil
	} else if p.leg.conn == nil && w.what == forNothing {
		w.begin(forRequest, p.timeFor(forRequest), p)
	} else if w.what == forNothing {
		return nil
	}
	switch next := p.excuseWait(p.timeFor(w.what)); {
	case next > 0:
		w.timer.Reset(next) // the process may have been paused
		return nil
	case w.what == forHead:
		p.refuse(http1.Refusal{Status: http.StatusRequestTimeout, Why: "the head took longer than 30 s"})
	case w.what == forRequest:
		p.hangUp()
	case p.client.socket.Undelivered() > 0 || p.client.socket.SinceDelivery() < maxClosing/2:
		return io.EOF // it is a slow reader, which the library sees to
	default:
		p.client.failed = true
		p.client.socket.Reset()
		return net.ErrClosed
	}
	return p.rest()
}
