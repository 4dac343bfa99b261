package relayhttp

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/tidewater/relay"
)

// An Option changes one of Serve's defaults.
type Option struct{ apply func(*listener) }

// WithGoAway has a drain send GOAWAY on each HTTP/2 connection. Its requests finish,
// and its client then connects again, to another gateway.
//
// Without it a drain waits until those clients leave, since HTTP/2 cannot move. It is off because they must then reconnect. Use it whenever
// the server offers HTTP/2. The gain was not measured. See journal/decisions/net-http.md.
func WithGoAway() Option { return Option{func(l *listener) { l.goAway = true }} }

// Serve is server.Serve for connections that can move. It wraps the server's Handler,
// BaseContext, ConnContext and ConnState, so set those first, and it takes over ln's CheckState.
// If ln is from relaytls, Request.TLS is set.
//
// It returns [http.ErrServerClosed] once ln has retired or been closed, or the server has been shut down.
// To restart without dropping clients, call ln.Retire. Shutdown closes idle connections, and leaves those
// whose request it would drop to the host's other workers. If none takes one, it is answered here after all.
// Shutdown waits for that, and for HTTP/2's requests too.
func Serve(server *http.Server, ln relay.Listener, options ...Option) error {
	stopping := prepare(server)
	ln.CheckState(func(state []byte) error {
		_, _, err := parseState(state)
		return err
	})
	l := newListener(ln, server, stopping)
	for _, option := range options {
		option.apply(l)
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go l.endHTTP2(ctx)

	served := make(chan error, 1)
	go func() { served <- server.Serve(l) }() // which outlasts this call while a connection may come back
	select {
	case err := <-served:
		if !errors.Is(err, net.ErrClosed) && !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		<-l.settled.Done()
	case <-l.settled.Done():
	}
	return http.ErrServerClosed
}

// Draining returns a channel that is closed when a drain is waiting for r's connection,
// among others. It is nil if r did not come through [Serve].
func Draining(r *http.Request) <-chan struct{} {
	if c := connOf(r.Context()); c != nil {
		return c.listener.Draining()
	}
	return nil
}

var preparing sync.Mutex

// prepare hooks into a server, once, however many listeners it has.
func prepare(server *http.Server) *stopping {
	preparing.Lock()
	defer preparing.Unlock()
	if h, done := server.Handler.(handler); done {
		return h.stopping
	}
	stopping := newStopping()
	refuses := admitStandIns(server)
	server.Handler = handler{server.Handler, stopping}
	if baseContext := server.BaseContext; baseContext != nil {
		server.BaseContext = func(ln net.Listener) context.Context {
			ctx := baseContext(ln)
			if l, ours := ln.(*listener); ours {
				l.base = ctx
			}
			return ctx
		}
	}
	connContext, connState := server.ConnContext, server.ConnState
	server.ConnContext = func(ctx context.Context, nc net.Conn) context.Context {
		switch c := nc.(type) {
		case *standIn:
			return context.WithValue(ctx, standInKey{}, c)
		case *conn:
			ctx = context.WithValue(ctx, connKey{}, c)
		}
		if connContext != nil {
			ctx = connContext(ctx, nc)
		}
		return ctx
	}
	server.ConnState = func(nc net.Conn, state http.ConnState) {
		if s, ok := nc.(*standIn); ok {
			s.enter(state)
			return
		}
		c, ours := nc.(*conn)
		if ours {
			c.enter(state)
		}
		if connState != nil {
			connState(nc, state)
		}
		if state == http.StateNew && refuses(nc) {
			_ = nc.Close()
		} else if ours && state == http.StateActive {
			c.passOnIfStopping()
		}
	}
	return stopping
}

type connKey struct{}

func connOf(ctx context.Context) *conn {
	c, _ := ctx.Value(connKey{}).(*conn)
	return c
}

// A handler gives each request what net/http could not know.
type handler struct {
	next     http.Handler
	stopping *stopping
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if c := connOf(r.Context()); c != nil {
		r.TLS = c.tls
		x, ok := c.claim(r)
		if !ok {
			panic(http.ErrAbortHandler) // closes the connection, and logs nothing
		}
		if x != nil {
			w = x.prepare(w, r)
			keepStreamsPlain(r)
			defer x.finish()
		}
	} else if r.Context().Value(standInKey{}) != nil {
		panic(http.ErrAbortHandler)
	}
	if h.next == nil {
		http.DefaultServeMux.ServeHTTP(w, r)
		return
	}
	h.next.ServeHTTP(w, r)
}
