package pass

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// These limits take the place of net/http's deadlines, which count a pause of the proxy, and end a transfer that is moving.
const (
	// idleTimeout is for each request to come as far as its body. A new client has as long, since its silence may be a cut, and TCP ends one that has gone.
	idleTimeout = 10 * time.Minute
	// StallTimeout ends a response that the client has stopped taking, or the backend has stopped sending. A slow reader's
	// window stays shut for minutes, and a cut that the gateway survives keeps its peers silent for as long.
	StallTimeout = 15 * time.Minute
)

// ErrStalled is reported for a client that has been reset.
var ErrStalled = errors.New("it has stopped in the middle of a request or a response")

// A client is a connection that net/http is serving.
type client struct {
	Wire
	proxy  *Proxy
	served net.Conn
	// Writes do not show progress: Linux wakes a writer only when a third of the send buffer is free, which can be over a megabyte.
	taking *awake.Stall

	mu    sync.Mutex
	state http.ConnState
	idle  *awake.Timer
	waits int // changes when one is over
}

type clientKey struct{}

func clientOf(r *http.Request) *client { return r.Context().Value(clientKey{}).(*client) }

// Attend gives server its limits. Set its Handler first.
func (p *Proxy) Attend(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		inner, _ := conn.(layer.Hijacked).Movable() // it is not released, so it stays for each request
		c := &client{Wire: WireOf(inner), proxy: p, served: conn}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.taking = awake.NewStall(c.traffic, c.cutStalled)
		c.awaitHead()
		p.clients.Store(conn, c)
		return context.WithValue(ctx, clientKey{}, c)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c, ok := p.clients.Load(conn); ok && state != http.StateNew {
			c.(*client).enter(state)
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer clientOf(r).await() // for what net/http has yet to send, or to discard
		next.ServeHTTP(w, r)
	})
}

func (p *Proxy) stall() time.Duration { return cmp.Or(time.Duration(p.Stall.Load()), StallTimeout) }

// Requests counts those in progress.
func (p *Proxy) Requests() (n int) {
	for _, value := range p.clients.Range {
		c := value.(*client)
		c.mu.Lock()
		if c.state == http.StateActive {
			n++
		}
		c.mu.Unlock()
	}
	return n
}

// Close ends each connection once it has no request, and returns when none is left.
func (p *Proxy) Close() {
	for open := true; open; time.Sleep(resetDelay) {
		open = false
		for _, c := range p.clients.Range {
			open = true
			c.(*client).closeIfIdle()
		}
	}
}

func (c *client) enter(state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle.Stop()
	c.waits++
	c.taking.Stop()
	switch c.state = state; state {
	case http.StateActive:
		_ = c.served.SetReadDeadline(time.Time{}) // closeIfIdle may have come just too late
	case http.StateIdle:
		c.awaitHead()
	default:
		c.proxy.clients.Delete(c.served)
	}
}

// awaitHead needs the lock.
func (c *client) awaitHead() {
	wait := c.waits
	c.idle = awake.AfterFunc(cmp.Or(time.Duration(c.proxy.IdleTime.Load()), idleTimeout), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.waits == wait {
			c.expire()
		}
	})
}

// closeIfIdle leaves that to net/http, so that a request is either answered or never begun.
func (c *client) closeIfIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expire()
}

func (c *client) expire() {
	if c.state == http.StateNew || c.state == http.StateIdle {
		_ = c.served.SetReadDeadline(time.Unix(1, 0))
	}
}

// await says that it is the client's turn to make progress.
func (c *client) await() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == http.StateActive {
		c.taking.Start(c.proxy.stall())
	}
}

func (c *client) cutStalled() {
	c.proxy.Report(ErrStalled, c.served.RemoteAddr().String())
	c.ResetOnClose(true)
	c.Cut()
}
