package pass

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// A FIN says too little in both directions. A client's may mean that it has gone, or only that it has
// no more to say. The proxy's ends an HTTP/1.0 response that has no length, whether or not that is whole.

const (
	// flushDelay is the longest that a part of a response is buffered. Only a part that is sent shows that a client has gone.
	flushDelay = time.Second
	// resetDelay is the time between looks at a client that has sent a FIN.
	resetDelay = 250 * time.Millisecond
	// finShare divides stallTimeout for a client that has sent a FIN. It has probably gone, and a drain gives up after 35 s.
	finShare = 4
)

// A Wire is a client's connection, beneath TLS.
type Wire struct{ conn relay.Conn }

// WireOf returns what c is built on.
func WireOf(c relay.Conn) Wire {
	if upper, ok := c.(layer.Upper); ok {
		return WireOf(upper.NetConn())
	}
	return Wire{c}
}

type wireKey struct{}

// WithWire is the server's ConnContext.
func WithWire(ctx context.Context, c net.Conn) context.Context {
	if m, ok := c.(layer.Hijacked); ok {
		inner, _ := m.Movable() // it is not released, so it stays for each request
		return context.WithValue(ctx, wireKey{}, WireOf(inner))
	}
	return ctx
}

// control reports whether f was called, and succeeded.
func (w Wire) control(f func(fd int) error) (ok bool) {
	if c, is := w.conn.(syscall.Conn); is {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { ok = f(int(fd)) == nil })
		}
	}
	return ok
}

// isConnected is true after the client's FIN, and false after its reset.
func (w Wire) isConnected() bool {
	return w.control(func(fd int) error {
		_, err := syscall.Getpeername(fd)
		return err
	})
}

// ResetOnClose chooses between a reset and a FIN. That also holds if the proxy is killed.
func (w Wire) ResetOnClose(reset bool) {
	var linger syscall.Linger
	if reset {
		linger.Onoff = 1
	}
	w.control(func(fd int) error {
		return syscall.SetsockoptLinger(fd, syscall.SOL_SOCKET, syscall.SO_LINGER, &linger)
	})
}

// Cut follows ResetOnClose. It goes round TLS, whose close_notify would say that the response is whole.
func (w Wire) Cut() {
	w.conn.Stay()
	_ = w.conn.Close()
}

// A delivery sees one passed-through response to its end.
type delivery struct {
	Wire
	r        *http.Request
	unframed bool // only the connection's end will show where it ends, and it is not yet whole
	sized    bool // it has a length, so its last part may be left in a buffer
}

func newDelivery(r *http.Request) *delivery {
	w, _ := r.Context().Value(wireKey{}).(Wire)
	return &delivery{Wire: w, r: r}
}

// cancelIfGone ends ctx, the backend's request, at a reset. A client that has closed both halves answers the next part with one.
// There may be no next part, or no answer, so the response is also cut once the client has taken nothing for a time.
func (d *delivery) cancelIfGone(ctx context.Context, cancel func(), patience time.Duration) {
	context.AfterFunc(d.r.Context(), func() {
		defer cancel()
		var taken uint64
		var limit awake.Limit
		for ; ctx.Err() == nil && d.isConnected(); time.Sleep(resetDelay) {
			if n := d.acknowledged(); n > taken || limit.IsZero() {
				taken, limit = n, awake.After(patience)
			} else if limit.Passed() {
				d.ResetOnClose(true)
				d.Cut() // cancel would not end a write that is blocked
				return
			}
		}
	})
}

func (d *delivery) begin(response *http.Response) {
	d.sized = response.ContentLength > 0
	if d.unframed = d.conn != nil && !d.r.ProtoAtLeast(1, 1) && response.ContentLength < 0; d.unframed {
		d.ResetOnClose(true)
	}
}

// finish is called unless the response is aborted. It flushes, since ReverseProxy ignores a failure to send the last part,
// and nothing renews the deadline once the handler has returned.
func (d *delivery) finish(control *http.ResponseController) {
	if d.sized {
		_ = control.Flush()
	} else if d.unframed && control.Flush() == nil {
		d.unframed = false
		d.ResetOnClose(false)
	}
}

func (d *delivery) cutUnlessWhole() {
	if d.unframed {
		d.Cut()
	}
}
