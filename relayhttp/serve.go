package relayhttp

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// An Option changes one of Serve's defaults.
type Option struct{ apply func(*listener) }

// WithGoAway has a drain send GOAWAY on each HTTP/2 connection. Its requests finish,
// and its client then connects again, to another gateway.
//
// Without it a drain waits until those clients leave, since HTTP/2 cannot move. It is off because they must then reconnect. Use it whenever
// the server offers HTTP/2. The gain was not measured. See journal/net-http.md.
func WithGoAway() Option { return Option{func(l *listener) { l.goAway = true }} }

// Serve is server.Serve for connections that can move. It wraps the server's Handler,
// BaseContext, ConnContext and ConnState, so set those first, and it takes over ln's CheckState.
// If ln is from relaytls, Request.TLS is set.
//
// It returns [http.ErrServerClosed] once ln has retired, or the server has been shut down.
// To restart without dropping clients, call ln.Retire: Shutdown closes idle connections,
// and leaves those whose request it would drop to the host's other workers. It waits for HTTP/2's requests too.
func Serve(server *http.Server, ln relay.Listener, options ...Option) error {
	stopping := prepare(server)
	ln.CheckState(func(state []byte) error {
		_, _, err := parseState(state)
		return err
	})
	first := &listener{Listener: ln, server: server, stopping: stopping}
	err := first.serve(options)
	if !errors.Is(err, net.ErrClosed) {
		return err
	}
	// The listener has ended, but the server has not, and a move may yet fail.
	if _, ok := ln.(interface{ AcceptLate() relay.Conn }); ok {
		late := &listener{Listener: newLateListener(ln), server: server, stopping: stopping, base: first.base}
		go func() { _ = late.serve(options) }()
	}
	return http.ErrServerClosed
}

func (l *listener) serve(options []Option) error {
	for _, option := range options {
		option.apply(l)
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go l.endHTTP2(ctx)
	return l.server.Serve(l)
}

// Draining returns a channel that is closed when a drain is waiting for r's connection,
// among others. It is nil if r did not come through [Serve].
func Draining(r *http.Request) <-chan struct{} {
	if c := connOf(r.Context()); c != nil {
		return c.listener.Draining()
	}
	return nil
}

type listener struct {
	relay.Listener
	server *http.Server
	base   context.Context // from the server's BaseContext, which is asked once for each call of Serve
	goAway bool

	stopping *stopping
	failed   atomic.Bool // Accept has, so net/http closes it though the server goes on
	shut     atomic.Bool // net/http has closed it, and would drop any further request unanswered

	mu    sync.Mutex
	http2 *http2Server // for the connections since the last drain
}

func (l *listener) Close() error {
	if l.shut.Store(true); !l.failed.Load() {
		l.stopping.begin()
	}
	return l.Listener.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	for gaveBack := false; ; {
		inner, err := l.AcceptConn()
		if err != nil {
			if l.failed.Store(true); gaveBack {
				_ = l.Listener.Close() // which waits for them to be passed on
			}
			return nil, err
		}
		if l.shut.Load() {
			gaveBack = layer.GiveBack(inner) || gaveBack
			continue
		}
		c := newConn(l, inner)
		if c.tls == nil || c.tls.NegotiatedProtocol != "h2" {
			return c, nil
		}
		if s := l.serveHTTP2(c); s != nil {
			return s, nil
		}
	}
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
	admitStandIns(server)
	server.Handler = handler{server.Handler, stopping}
	if baseContext := server.BaseContext; baseContext != nil {
		server.BaseContext = func(ln net.Listener) context.Context {
			l, ours := ln.(*listener)
			if !ours {
				return baseContext(ln)
			} else if l.base == nil {
				l.base = baseContext(ln)
			}
			return l.base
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
		if ours && state == http.StateActive {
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
			x.prepare(r)
			x.keepStreamsPlain(r)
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
