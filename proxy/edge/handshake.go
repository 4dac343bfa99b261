package edge

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"syscall"

	"github.com/tidewater/relay/proxy/edge/health"
	"github.com/tidewater/relay/proxy/edge/limit"
)

// configFor refuses a client that is past a limit before its handshake has cost anything.
func (l *listener) configFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	r := l.routeFor(hello.Conn)
	if err := l.edge.pairs.admits(l, hello.Conn, r.Limits); err != nil {
		l.noteRefusal(hello.Conn, err)
		return nil, err
	}
	if r.TLS != nil && r.TLS.GetConfigForClient != nil {
		return r.TLS.GetConfigForClient(hello)
	}
	return r.TLS, nil
}

// noteFailedHandshake counts them all. It does not log a client that only left, as scanners and others' health checks do.
func (l *listener) noteFailedHandshake(client net.Addr, err error) {
	if errors.As(err, new(limit.Exceeded)) {
		l.logUnpaired(client, "refused", err)
		return
	}
	l.logUnpaired(client, "handshake-failed", err)
	reason := "refused"
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		handshakeFailures.WithLabelValues(l.name, "closed").Inc()
		return
	case errors.Is(err, os.ErrDeadlineExceeded):
		reason = "timeout"
	case health.IsAlert(err):
		reason = "alert"
	}
	handshakeFailures.WithLabelValues(l.name, reason).Inc()
	// The error may list all that the client has offered.
	l.failures.Do(func() {
		slog.Warn("a TLS handshake has failed", "listen", l.name, "client", client, "error", shorten(err.Error()))
	})
}

func shorten(text string) string { return text[:min(len(text), 300)] }
