// Package monitor serves a daemon's metrics and health over HTTP.
//
//	daemon ── a Sample, once a second ──> Monitor <── /metrics, /healthz, /readyz
//
// A request reads only the latest Sample. So however often it comes, it makes
// no work for the daemon's loop, and it is answered though that loop is stuck.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater/relay/server/internal/kernel/tick"
)

const (
	sampleInterval = time.Second
	// stuckAfter is far more than a busy host makes a loop wait.
	stuckAfter = 15 * time.Second
)

// A Monitor holds one daemon's metrics and health.
type Monitor struct {
	// Factory makes the metrics that the daemon updates as things happen.
	promauto.Factory
	// Warning is for the health pages, which it does not fail: it is no reason to restart the daemon, or to withhold traffic. Set it before Serve.
	Warning func() error

	registry *prometheus.Registry
	latest   atomic.Pointer[Sample]
}

// New returns the monitor of a daemon that is still starting.
func New() *Monitor {
	registry := prometheus.NewRegistry()
	m := &Monitor{Factory: promauto.With(registry), registry: registry, Warning: func() error { return nil }}
	m.latest.Store(starting)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.OnScrape(func(s *Sample) {
		s.Flag(healthy, m.health() == nil)
		s.Flag(ready, m.readiness() == nil)
		s.Gauge(clock, float64(time.Now().UnixMilli())/1000)
		s.metrics = append(s.metrics, m.latest.Load().metrics...)
	})
	return m
}

var (
	healthy = Describe("relay_healthy", "Whether the daemon's loop is turning, as /healthz says.")
	ready   = Describe("relay_ready", "Whether the node can carry traffic, as /readyz says.")
	clock   = Describe("relay_clock_timestamp_seconds", "The time of day on this host.")

	starting = &Sample{unready: errors.New("it is starting, or waiting for the store")}
)

// Watch takes a sample every second, until ctx ends. Take should go through the
// daemon's loop, since a sample that does not come is how that is seen to be stuck.
func (m *Monitor) Watch(ctx context.Context, take func(*Sample)) {
	defer m.latest.Store(starting)
	m.latest.Store(&Sample{taken: time.Now(), unready: starting.unready})
	for ctx.Err() == nil {
		s := &Sample{}
		take(s)
		s.taken = time.Now()
		if ctx.Err() == nil { // or else it may be incomplete
			m.latest.Store(s)
		}
		tick.Wait(ctx, sampleInterval)
	}
}

// OnScrape adds metrics that are read for each request. Take must not wait for anything.
func (m *Monitor) OnScrape(take func(*Sample)) { m.registry.MustRegister(collector(take)) }

// health says why the daemon should be restarted, if it should.
func (m *Monitor) health() error {
	if s := m.latest.Load(); s != starting && time.Since(s.taken) > stuckAfter {
		return fmt.Errorf("its loop has not answered for %v", time.Since(s.taken).Round(time.Second))
	}
	return nil
}

// readiness says why the node cannot carry traffic, if it cannot.
func (m *Monitor) readiness() error { return errors.Join(m.health(), m.latest.Load().unready) }
