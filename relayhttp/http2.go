package relayhttp

import (
	"context"
	"errors"
	"net/http"
	"time"
)

const pinnedForHTTP2 = "it uses HTTP/2, which cannot move"

func (c *conn) speaksEncryptedHTTP2() bool { return c.tls != nil && c.tls.NegotiatedProtocol == "h2" }

// speaksHTTP2 reports whether net/http takes a connection's first head for the start of unencrypted HTTP/2.
func (l *listener) speaksHTTP2(head []byte) bool {
	p := l.server.Protocols
	return p != nil && p.UnencryptedHTTP2() && string(head) == "PRI * HTTP/2.0\r\n\r\n"
}

// serveHTTP2 uses a sideServer, so that Shutdown, which is the only way to send GOAWAY, reaches no other
// connection. TLS has ended beneath it, so to net/http its clients speak HTTP/2 unencrypted.
func (l *listener) serveHTTP2(c *conn) {
	c.mu.Lock()
	c.raw = true
	c.mu.Unlock()
	c.inner.Pin(pinnedForHTTP2)
	l.http2Turn.Lock()
	defer l.http2Turn.Unlock()
	if l.http2 == nil {
		l.http2 = l.newSideServer(func(s *http.Server) {
			s.Protocols = new(http.Protocols)
			s.Protocols.SetUnencryptedHTTP2(true)
		})
	}
	l.http2.conns <- c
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
		l.http2Turn.Lock()
		if h := l.http2; h != nil {
			go h.shutDown()
		}
		l.http2 = nil
		l.http2Turn.Unlock()
	}
}

// shutDown repeats itself, for a connection that had yet to send its preface the last time.
func (h *sideServer) shutDown() {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		err := h.server.Shutdown(ctx)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return
		}
	}
}
