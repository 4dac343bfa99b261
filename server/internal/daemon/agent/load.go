package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A loadMeter measures this gateway's load, for itself, its neighbours and operators.
type loadMeter struct {
	self steering.Peer
	gate Gate
	mail mailbox
	log  *slog.Logger

	rerouted atomic.Int64 // when a bucket last came or went

	mu       sync.Mutex
	meter    balance.Meter
	sampled  time.Duration
	promises balance.Promises
}

func (m *loadMeter) run(ctx context.Context) {
	for first := true; ; first = false {
		used, err := m.gate.Traffic()
		if err != nil {
			m.log.Warn("could not read the buckets' traffic", "error", err)
		}
		m.mu.Lock()
		last := m.sampled
		m.sampled = now()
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

func (m *loadMeter) noteReroute() { m.rerouted.Store(int64(now())) }

func (m *loadMeter) measured() balance.Gateway {
	st := ask(m.mail, (*handoff.Node).Status)
	fit := !m.mail.fitness(ask(m.mail, (*handoff.Node).Services)).Trouble.Given()
	g := balance.Gateway{Peer: m.self, Open: !st.Closed.Given() && fit && m.gate.Leased()}
	m.mu.Lock()
	defer m.mu.Unlock()
	g.Conns = st.Connections
	g.Traffic, g.Swing = m.meter.Traffic()
	span := m.meter.Span()
	g.Settled = span > 0 && time.Duration(m.rerouted.Load()) < m.sampled-span
	return g
}

func (m *loadMeter) promised() balance.Gateway {
	g := m.measured()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.promises.Report(now(), g)
}

// buckets are shuffled, so that it is not always the same connections that move.
func (m *loadMeter) buckets() []balance.Bucket {
	loads := ask(m.mail, (*handoff.Node).Loads)
	rand.Shuffle(len(loads), func(i, j int) { loads[i], loads[j] = loads[j], loads[i] })
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.meter.WithTraffic(loads)
}

// grant promises a neighbour room for more, if that keeps this gateway within limit.
func (m *loadMeter) grant(more, limit balance.Load) bool {
	g := m.measured()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.promises.Grant(now(), g, more, limit)
}
