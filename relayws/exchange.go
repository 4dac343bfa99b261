package relayws

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

const maxHeaderBytes = 32 << 10

// A handshaker lets net/http serve the first request on each connection.
type handshaker struct {
	config *Config
	server *http.Server
}

type exchangeKey struct{}

func newHandshaker(config *Config) *handshaker {
	u := &handshaker{config: config}
	u.server = &http.Server{
		Handler:        u,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(config.Logger.Handler(), slog.LevelError),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, exchangeKey{}, conn)
		},
	}
	// The state of net/http cannot be saved, so a connection that was kept
	// alive could never move.
	u.server.SetKeepAlivesEnabled(false)
	return u
}

func (u *handshaker) handshake(ctx context.Context, inner relay.Conn) (relay.Conn, error) {
	e := &exchange{Conn: inner, tab: layer.TabOf(ctx), done: make(chan struct{})}
	_ = u.server.Serve(&oneConn{conn: e, addr: inner.LocalAddr()}) // returns at once
	select {
	case <-e.done:
		return e.upgraded, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// An exchange is a connection while net/http has it.
type exchange struct {
	relay.Conn
	tab      *layer.Tab
	once     sync.Once
	upgraded relay.Conn // nil if it was closed instead
	done     chan struct{}
}

func (e *exchange) finish(upgraded relay.Conn) {
	e.once.Do(func() {
		e.upgraded = upgraded
		close(e.done)
	})
}

// serve lets the application answer a request. A drain cuts that short only if the client stops doing its part.
func (e *exchange) serve(h http.Handler, w http.ResponseWriter, r *http.Request) {
	if r.Body != http.NoBody {
		own := *r // net/http goes by the type of the original's body
		own.Body, r = awaitedBody{r.Body, e.tab}, &own
		defer func() {
			if own.MultipartForm != nil { // as net/http does for the original
				_ = own.MultipartForm.RemoveAll()
			}
		}()
	}
	e.tab.Serve(func() { h.ServeHTTP(w, r) })
}

// Write goes a buffer at a time, to tell a slow client from one that has stopped.
func (e *exchange) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		e.tab.Wait(func() { n, err = e.Conn.Write(p[written:min(len(p), written+layer.BufferSize)]) })
		e.tab.Progress()
		written += n
	}
	return written, err
}

type awaitedBody struct {
	io.ReadCloser
	tab *layer.Tab
}

func (b awaitedBody) Read(p []byte) (n int, err error) {
	if b.tab.Wait(func() { n, err = b.ReadCloser.Read(p) }); n > 0 {
		b.tab.Progress()
	}
	return n, err
}

func (e *exchange) Close() error {
	defer e.finish(nil)
	return e.Conn.Close()
}

// oneConn is a listener that accepts a single connection.
type oneConn struct {
	conn net.Conn
	addr net.Addr
}

func (l *oneConn) Accept() (net.Conn, error) {
	conn := l.conn
	if l.conn = nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConn) Addr() net.Addr { return l.addr }
func (l *oneConn) Close() error   { return nil }
