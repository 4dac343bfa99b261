// Package api serves HTTP on the ports whose connections do not move, and bounds what strangers cost there.
package api

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater/relay/fanout/lobby"
)

// MetricsSeats is how many callers may be connected for metrics. They take the same descriptors as clients do.
const MetricsSeats = 32

type strangerKey struct{}

// A stranger is a connection that has a seat. It is nil once it has been trusted.
type stranger struct{ conn net.Conn }

// ServeMetrics serves the process's metrics in the background.
func ServeMetrics(ln net.Listener) *http.Server {
	return Serve(ln, MetricsSeats, func(*http.Request) bool { return false }, promhttp.Handler())
}

// Serve serves in the background. Each caller takes one of the seats until one of its requests is trusted.
func Serve(ln net.Listener, seats int, trusts func(*http.Request) bool, handler http.Handler) *http.Server {
	callers := lobby.New(seats)
	server := &http.Server{
		ReadTimeout: 30 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 10 * time.Minute, MaxHeaderBytes: 16 << 10,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, strangerKey{}, &stranger{conn})
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				callers.Leave(conn)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if s := r.Context().Value(strangerKey{}).(*stranger); s.conn != nil && trusts(r) {
				callers.Admit(s.conn)
				s.conn = nil
			}
			handler.ServeHTTP(w, r)
		}),
	}
	go func() { _ = server.Serve(callers.Listen(ln)) }()
	return server
}
