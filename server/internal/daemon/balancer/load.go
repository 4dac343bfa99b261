package balancer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A LoadMeter measures this gateway's load, for itself, its neighbours and operators.
type LoadMeter struct {
	self    steering.Peer
	gate    host.Gate
	gateway Gateway
	log     *slog.Logger

	rerouted atomic.Int64 // when a bucket last came or went

	mu       sync.Mutex
	meter    balance.Meter
	sampled  time.Duration
	promises balance.Promises
}

// NewLoadMeter knows no traffic until it is run.
func NewLoadMeter(self steering.Peer, gate host.Gate, g Gateway, log *slog.Logger) *LoadMeter {
	return &LoadMeter{self: self, gate: gate, gateway: g, log: log}
}

func (m *LoadMeter) Run(ctx context.Context) {
	for first := true; ; first = false {
		used, err := m.gate.Traffic()
		if err != nil {
			m.log.Warn("could not read the buckets' traffic", "error", err)
		}
		m.mu.Lock()
		last := m.sampled
		m.sampled = host.Now()
		if first || err != nil {
			m.meter = balance.Meter{} // nobody knows how long those counts took
		} else {
			m.meter.Add(m.sampled-last, used)
		}
		m.mu.Unlock()
		if !tick.Wait(ctx, balance.SampleInterval) {
			return
		}
	}
}

func (m *LoadMeter) NoteReroute() { m.rerouted.Store(int64(host.Now())) }

func (m *LoadMeter) measured() balance.Gateway {
	st := m.gateway.Status()
	fit := !m.gateway.Fitness(m.gateway.Services()).Trouble.Given()
	g := balance.Gateway{Peer: m.self, Open: !st.Closed.Given() && fit && m.gate.Leased()}
	m.mu.Lock()
	defer m.mu.Unlock()
	g.Conns = st.Connections
	g.Traffic, g.Swing = m.meter.Traffic()
	span := m.meter.Span()
	g.Settled = span > 0 && time.Duration(m.rerouted.Load()) < m.sampled-span
	return g
}

func (m *LoadMeter) promised() balance.Gateway {
	g := m.measured()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.promises.Report(host.Now(), g)
}

// buckets are shuffled, so that it is not always the same connections that move.
func (m *LoadMeter) buckets() []balance.Bucket {
	loads := m.gateway.Loads()
	rand.Shuffle(len(loads), func(i, j int) { loads[i], loads[j] = loads[j], loads[i] })
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.meter.WithTraffic(loads)
}

// grant promises a neighbour room for more, if that keeps this gateway within limit.
func (m *LoadMeter) grant(more, limit balance.Load) bool {
	g := m.measured()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.promises.Grant(host.Now(), g, more, limit)
}
