package relayhttp

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

const pinnedForHTTP2 = "it uses HTTP/2, which cannot move"

// An http2Server is a copy of the application's server, so that Shutdown, which is the
// only way to send GOAWAY, reaches no other connection. It is also its own listener.
// TLS has ended beneath it, so to net/http its clients speak HTTP/2 unencrypted.
type http2Server struct {
	server *http.Server
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	close  func()
	ended  chan struct{} // it has been shut down, and has no connection left
}

func newHTTP2Server(s *http.Server, addr net.Addr) *http2Server {
	h := &http2Server{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{}), ended: make(chan struct{})}
	h.close = sync.OnceFunc(func() { close(h.closed) })
	h.server = &http.Server{
		Handler: s.Handler, ConnContext: s.ConnContext, ConnState: s.ConnState, BaseContext: s.BaseContext, ErrorLog: s.ErrorLog,
		ReadTimeout: s.ReadTimeout, ReadHeaderTimeout: s.ReadHeaderTimeout, WriteTimeout: s.WriteTimeout, IdleTimeout: s.IdleTimeout,
		MaxHeaderBytes: s.MaxHeaderBytes, HTTP2: s.HTTP2, Protocols: new(http.Protocols),
	}
	h.server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = h.server.Serve(h) }()
	return h
}

func (h *http2Server) Addr() net.Addr { return h.addr }
func (h *http2Server) Close() error   { h.close(); return nil }

func (h *http2Server) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

// speaksHTTP2 reports whether net/http takes a connection's first head for the start of unencrypted HTTP/2.
func (l *listener) speaksHTTP2(head []byte) bool {
	p := l.server.Protocols
	return p != nil && p.UnencryptedHTTP2() && string(head) == "PRI * HTTP/2.0\r\n\r\n"
}

// serveHTTP2 returns a standIn, if c needed a new server.
func (l *listener) serveHTTP2(c *conn) (s *standIn) {
	c.raw = true
	c.inner.Pin(pinnedForHTTP2)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.http2 == nil {
		l.http2 = newHTTP2Server(l.server, l.Addr())
		s = newStandIn(l)
	}
	l.http2.conns <- c
	return s
}

// endHTTP2 sends GOAWAY at each drain, if that is wanted, and when ctx ends.
func (l *listener) endHTTP2(ctx context.Context) {
	for over := false; !over; {
		var draining <-chan struct{}
		if l.goAway {
			draining = l.Draining()
		}
		select {
		case <-draining:
		case <-ctx.Done():
			over = true
		}
		l.mu.Lock()
		if h := l.http2; h != nil {
			go h.shutDown()
		}
		l.http2 = nil
		l.mu.Unlock()
	}
}

// shutDown repeats itself, for a connection that had yet to send its preface the last time.
func (h *http2Server) shutDown() {
	defer close(h.ended)
	for {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		err := h.server.Shutdown(ctx)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return
		}
	}
}
