package main

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tidewater/relay/internal/lobby"
)

// How many strangers each port may have at once. They take the same descriptors as clients do.
const (
	publishSeats = 1024
	keylessSeats = 2048 // for publishing, when nobody can show that it is no stranger
	metricsSeats = 32
)

type strangerKey struct{}

// A stranger is a connection that has a seat. It is nil once it has been trusted.
type stranger struct{ conn net.Conn }

// newAPIServer keeps each of its callers in the lobby until it trusts one of its requests.
func newAPIServer(callers *lobby.Lobby, trusts func(*http.Request) bool, handler http.Handler) *http.Server {
	return &http.Server{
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
}
