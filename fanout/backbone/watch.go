package backbone

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

// Many calls share a link, so it must not break because one answer is large, or this process is slow. It breaks
// if the server sends nothing at all, or if it answers one ping after another and not the question, which it has then dropped.
// Time is counted in beats, so a pause of this process counts for little.

const (
	beat = 250 * time.Millisecond
	// linkBeats is how long the server may be silent, or leave a question unanswered.
	linkBeats = int(linkTimeout / beat)
	// embeddedBeats is the second of those for the embedded log, which has no election to drop a question in, and may be as slow as this process.
	embeddedBeats = 5 * linkBeats
	// quietBeats is how long a wait lasts before pings are sent. A router's answers come that far apart.
	quietBeats = int(pollInterval/beat) + 1
)

// A watch decides when its link breaks.
type watch struct {
	heard atomic.Bool // the server has sent something since the last beat

	mu     sync.Mutex
	nc     *nats.Conn // once there is one
	waits  map[*wait]struct{}
	silent int  // beats
	pinged bool // and the answer has yet to come
}

// A wait is for one answer.
type wait struct {
	watch       *watch
	beats, most int
}

// begin has the link break unless the wait ends or is renewed within that many beats.
func (w *watch) begin(most int) *wait {
	w.mu.Lock()
	defer w.mu.Unlock()
	added := &wait{watch: w, most: most}
	w.waits[added] = struct{}{}
	return added
}

func (w *wait) renew() { w.renewFor(w.most) }

// renewFor is for the goroutine that began the wait, as is renew.
func (w *wait) renewFor(most int) {
	w.watch.mu.Lock()
	defer w.watch.mu.Unlock()
	w.beats, w.most = 0, most
}

func (w *wait) end() {
	w.watch.mu.Lock()
	defer w.watch.mu.Unlock()
	delete(w.watch.waits, w)
}

func (w *watch) connected(nc *nats.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nc = nc
}

// run returns when ctx ends, or the link should break.
func (w *watch) run(ctx context.Context) {
	for beats := time.Tick(beat); ; {
		select {
		case <-beats:
		case <-ctx.Done():
			return
		}
		if broken, ping := w.count(); broken {
			return
		} else if ping != nil {
			go w.ping(ctx, ping)
		}
	}
}

// count takes one beat. A wait does not age while a ping is out, since its answer may be in the same queue.
func (w *watch) count() (broken bool, ping *nats.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.silent++; w.heard.Swap(false) || len(w.waits) == 0 {
		w.silent = 0
	}
	if broken = w.silent >= linkBeats; broken || w.pinged {
		return broken, nil
	}
	for each := range w.waits {
		if each.beats++; each.beats > each.most {
			return true, nil
		} else if each.beats >= quietBeats {
			ping = w.nc
		}
	}
	w.pinged = ping != nil
	return false, ping
}

func roundTrip(ctx context.Context, nc *nats.Conn) {
	ctx, cancel := context.WithTimeout(ctx, PublishTimeout) // NATS demands a deadline
	defer cancel()
	_ = nc.FlushWithContext(ctx)
}

func (w *watch) ping(ctx context.Context, nc *nats.Conn) {
	roundTrip(ctx, nc)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pinged = false
}

type watchedConn struct {
	net.Conn
	watch    *watch
	answered func() // see race
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.answered()
		c.watch.heard.Store(true)
	}
	return n, err
}
