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

// ReadTimeout is the time for a request, unless its handler extends that.
const ReadTimeout = 30 * time.Second

type callerKey struct{}

// A caller has a seat until it is trusted.
type caller struct {
	conn    net.Conn
	trusted bool
}

func callerOf(r *http.Request) *caller { return r.Context().Value(callerKey{}).(*caller) }

// Conn returns the connection of a request that came through Serve.
func Conn(r *http.Request) net.Conn { return callerOf(r).conn }

// ServeMetrics serves the process's metrics in the background.
func ServeMetrics(ln net.Listener) *http.Server {
	return Serve(ln, MetricsSeats, func(*http.Request) bool { return false }, promhttp.Handler()).Server
}

// Serve serves in the background. Each caller takes one of the seats until one of its requests is trusted.
func Serve(ln net.Listener, seats int, trusts func(*http.Request) bool, handler http.Handler) *Server {
	callers := lobby.New(seats)
	s := &Server{port: ln, ended: make(chan struct{})}
	s.Server = &http.Server{
		ReadTimeout: ReadTimeout, IdleTimeout: 10 * time.Minute, MaxHeaderBytes: 16 << 10,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, callerKey{}, &caller{conn: conn})
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if s.enter(conn, state); state == http.StateClosed {
				callers.Leave(conn)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c := callerOf(r); !c.trusted && trusts(r) {
				callers.Admit(c.conn)
				c.trusted = true
			}
			Conn(r).(*patientConn).silent.Store(nil) // the request may have been read with the one before
			if s.stopping.Load() {
				w.Header().Set("Connection", "close")
			}
			handler.ServeHTTP(w, r)
		}),
	}
	go func() {
		defer close(s.ended)
		_ = s.Serve(gentleListener{callers.Listen(patientListener{ln}), ln})
	}()
	return s
}

// A gentleListener's Close leaves the lobby's callers to the server, whose Stop finishes their calls.
type gentleListener struct {
	net.Listener
	port net.Listener
}

func (l gentleListener) Close() error { return l.port.Close() }
