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

// control reports whether f was called, and succeeded.
func control(conn net.Conn, f func(fd int) error) (ok bool) {
	if c, is := conn.(syscall.Conn); is {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { ok = f(int(fd)) == nil })
		}
	}
	return ok
}

// isConnected is true after the peer's FIN, and false after its reset.
func isConnected(c net.Conn) bool {
	return control(c, func(fd int) error {
		_, err := syscall.Getpeername(fd)
		return err
	})
}

func (w Wire) traffic() uint64 { return traffic(w.conn) }

// Undelivered counts the bytes that the client has yet to acknowledge. It is zero where the kernel cannot be asked.
func (w Wire) Undelivered() int {
	if c, ok := w.conn.(interface{ Undelivered() int }); ok {
		return c.Undelivered()
	}
	return 0
}

// IsSound reports whether a parked connection is known not to have been reset, or to have timed out.
func (w Wire) IsSound() bool {
	c, ok := w.conn.(interface{ Failed() bool })
	return ok && !c.Failed()
}

// Seal has the kernel answer any more input with a reset. What it has acknowledged can still be read.
func (w Wire) Seal() {
	control(w.conn, func(fd int) error { return syscall.Shutdown(fd, syscall.SHUT_RDWR) })
}

// ResetOnClose chooses between a reset and a FIN. That also holds if the proxy is killed.
func (w Wire) ResetOnClose(reset bool) {
	var linger syscall.Linger
	if reset {
		linger.Onoff = 1
	}
	control(w.conn, func(fd int) error {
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
	*client
	r        *http.Request
	unframed bool // only the connection's end will show where it ends, and it is not yet whole
	sized    bool // it has a length, so its last part may be left in a buffer
}

// cancelIfGone ends ctx, the backend's request, at a reset. A client that has closed both halves answers the next part with one.
// Its host may not answer at all, so the response is also cut once the client has left a part untaken for a time.
func (d *delivery) cancelIfGone(ctx context.Context, cancel func()) {
	context.AfterFunc(d.r.Context(), func() {
		defer cancel()
		var taken uint64
		var limit awake.Limit
		for ; ctx.Err() == nil && isConnected(d.conn); time.Sleep(resetDelay) {
			if n := d.traffic(); n > taken || limit.IsZero() || d.Undelivered() == 0 {
				taken, limit = n, awake.After(d.proxy.stall())
			} else if limit.Passed() && d.taking.Stop() {
				d.cutStalled() // cancel would not end a write that is blocked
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

// finish is called unless the response is aborted. It flushes, since ReverseProxy ignores a failure to send the last part.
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
