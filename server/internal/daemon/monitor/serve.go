package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/tidewater/relay/fanout/lobby"
)

// Each daemon has its own port, so that several can share a host.
const (
	AgentPort = 7410
	FrontPort = 7411
)

// Callers are not authenticated, so they get few of the daemon's descriptors and little of its time.
const (
	maxCallers        = 32
	requestsPerSecond = 20 // a scrape takes about a millisecond
	patience          = 5 * time.Second
)

// Serve answers at addr, in the background, until ctx ends. A port that is
// taken is waited for: that is no reason to keep a node out of service.
func (m *Monitor) Serve(ctx context.Context, addr netip.AddrPort, log *slog.Logger) error {
	ln, err := net.Listen("tcp", addr.String())
	if errors.Is(err, syscall.EADDRINUSE) {
		log.Warn("cannot serve metrics and health until their port is free", "error", err)
	} else if err != nil {
		return fmt.Errorf("listen for metrics: %w", err)
	}
	go func() {
		for ; err != nil; ln, err = net.Listen("tcp", addr.String()) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
		}
		callers := lobby.New(maxCallers) // none ever shows who it is, so each keeps its seat
		server := &http.Server{
			Handler: paced(m.handler()), ReadTimeout: patience, WriteTimeout: patience, MaxHeaderBytes: 8 << 10,
			ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug), ConnContext: callers.Context,
			ConnState: func(conn net.Conn, state http.ConnState) {
				if state == http.StateClosed {
					callers.Leave(conn)
				}
			},
		}
		defer context.AfterFunc(ctx, func() { server.Close() })()
		if err := server.Serve(callers.Listen(ln)); ctx.Err() == nil {
			log.Error("stopped serving metrics and health", "error", err)
		}
	}()
	return nil
}

func (m *Monitor) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{
		DisableCompression: true, ErrorHandling: promhttp.ContinueOnError,
	}))
	mux.Handle("GET /healthz", m.verdict(m.health))
	mux.Handle("GET /readyz", m.verdict(m.readiness))
	return mux
}

// paced makes requests wait their turn. Refusing them would let a flood fail the health checks.
func paced(next http.Handler) http.Handler {
	limiter := rate.NewLimiter(requestsPerSecond, requestsPerSecond)
	// Only the first in line books a turn. One that is booked and abandoned is lost to everybody.
	first := make(chan struct{}, 1)
	wait := func(ctx context.Context) error {
		select {
		case first <- struct{}{}:
			defer func() { <-first }()
			return limiter.Wait(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wait(r.Context()) != nil {
			panic(http.ErrAbortHandler) // to return would be to say 200
		}
		next.ServeHTTP(w, r)
	})
}

func (m *Monitor) verdict(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
		if err := m.Warning(); err != nil {
			fmt.Fprintln(w, "warning:", err)
		}
	}
}
