package relayhttp

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
)

// An exchange is one request and its response. Whatever is true of a request, such as that
// it was resumed, is kept here, where it cannot pass to the connection's next.
type exchange struct {
	conn    *conn
	head    []byte
	request *http.Request // as read from head; nil if that is malformed
	resumed *savedStream  // if it is a stream that has moved here
	stirred chan struct{} // has rest look again

	accepted   atomic.Bool // a Resumable handler has taken up the resumed stream
	inputEnded atomic.Bool
	stopped    atomic.Bool // a stream must end: it has moved or been refused, or its input is broken, so no move would be heard of

	// Set before the handler runs.
	cancel     context.CancelFunc
	muted      *muted // if it is resumed
	repeatable bool   // head would give another host this very request, and it is safe to repeat

	// Guarded by conn.mu.
	claimed   bool
	over      bool        // the handler has returned, or net/http has answered by itself
	last      bool        // the server is stopping, and the response says that the connection ends
	streaming bool        // a Resumable handler is running
	first     savedStream // where its stream began here
	settle    func()      // ends awaitIdle
	response  response
}

type exchangeKey struct{}

func exchangeOf(ctx context.Context) *exchange {
	x, _ := ctx.Value(exchangeKey{}).(*exchange)
	return x
}

// claim matches a request that net/http has read with the head that it was given. If there is no
// match, the two disagree on where a request ends, and it fails. HTTP/2 has no exchanges.
func (c *conn) claim(r *http.Request) (x *exchange, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if x = c.current; c.raw {
		return nil, true
	}
	if x == nil || c.leaving || x.claimed || x.request == nil ||
		x.request.Method != r.Method || x.request.RequestURI != r.RequestURI || x.request.Host != r.Host {
		return nil, false
	}
	x.repeatable = r.Method == http.MethodGet && r.ContentLength == 0 && maps.EqualFunc(x.request.Header, r.Header, slices.Equal)
	x.claimed, x.request, c.spoilt = true, nil, true
	return x, x.repeatable || x.resumed == nil
}

// prepare changes r in place, since net/http cleans up after that one. It returns what the handler is to write to.
func (x *exchange) prepare(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	var ctx context.Context
	ctx, x.cancel = context.WithCancel(context.WithValue(r.Context(), exchangeKey{}, x))
	if *r = *r.WithContext(ctx); x.resumed == nil {
		return w
	}
	r.Header.Set(lastEventID, x.resumed.lastID)
	w.Header().Set("Transfer-Encoding", "chunked") // so that net/http frames the rest as it did the start, however short that is
	x.muted = &muted{ResponseWriter: w, x: x}
	return x.newWriter(ctx, x.muted)
}

// finish is called when the handler has returned.
func (x *exchange) finish() {
	x.cancel()
	c := x.conn
	c.mu.Lock()
	if x.over = true; !c.raw {
		c.stay()
	}
	x.stir()
	c.mu.Unlock()
	if x.resumed != nil && (!x.accepted.Load() || x.muted.marked.Load()) {
		x.refuse()
	}
}

// watch is the Read that net/http makes behind a request, to hear of the client's end.
// It returns no bytes: net/http would keep them, and stop reading, and no move would be heard of.
func (x *exchange) watch() error {
	c := x.conn
	var next [1]byte
	for {
		n, err := c.inner.Read(next[:])
		if n > 0 {
			c.inner.Unread(next[:])
			err = x.rest(true)
		}
		if errors.Is(err, relay.ErrMoving) {
			if x.moveStream() {
				return io.EOF
			}
		} else if err != nil {
			if errors.Is(err, io.EOF) {
				x.inputEnded.Store(true)
			}
			if !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded) {
				x.stopped.Store(true)
			} else if errors.Is(err, io.EOF) && x.isOn() {
				go x.outlastInput()
			}
			return err
		}
	}
}

func (x *exchange) isOn() bool {
	x.conn.mu.Lock()
	defer x.conn.mu.Unlock()
	return !x.over && !x.conn.raw
}

// outlastInput moves a stream whose handler goes on, though its client has closed its own half.
func (x *exchange) outlastInput() {
	for errors.Is(x.rest(false), relay.ErrMoving) && !x.moveStream() {
	}
}

// rest reads nothing. It returns what would end a Read: a move, a close or, if it is
// for net/http, the deadline. Otherwise it lasts only as long as the handler.
func (x *exchange) rest(forServer bool) error {
	c := x.conn
	for moving := c.inner.Moving(); ; {
		if !forServer && !x.isOn() {
			return net.ErrClosed
		} else if _, err := c.inner.Read(nil); err != nil {
			return err
		}
		var expired <-chan time.Time
		c.mu.Lock()
		if forServer && !c.deadline.IsZero() {
			expired = time.After(time.Until(c.deadline))
		}
		c.mu.Unlock()
		select {
		case <-expired:
			return os.ErrDeadlineExceeded
		case <-moving:
			moving = nil // it remains closed while the connection stays
		case <-x.stirred:
		}
	}
}

func (x *exchange) stir() {
	if x != nil {
		select {
		case x.stirred <- struct{}{}:
		default:
		}
	}
}
