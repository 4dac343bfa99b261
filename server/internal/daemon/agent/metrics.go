package agent

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
)

// metrics are those that change as things happen. They outlast an incarnation.
type metrics struct {
	handoffs *prometheus.CounterVec
	freeze   prometheus.Histogram
	storing  prometheus.Histogram
}

func newMetrics(m *monitor.Monitor) *metrics {
	handoffs := m.NewCounterVec(prometheus.CounterOpts{
		Name: "relay_handoffs_total", Help: "Handoffs from this gateway, by outcome and reason.",
	}, []string{"outcome", "reason"})
	// A series that first appears at 1 shows no increase.
	handoffs.WithLabelValues(string(handoff.Committed), reason.None.String())
	for _, code := range reason.Codes() {
		handoffs.WithLabelValues(string(handoff.Refused), code.String())
		handoffs.WithLabelValues(string(handoff.Aborted), code.String())
	}
	return &metrics{
		handoffs: handoffs,
		freeze: m.NewHistogram(prometheus.HistogramOpts{
			Name: "relay_freeze_seconds", Help: "For each handoff from here, the time from the first yield to the commit or abort.", Buckets: monitor.Delays,
		}),
		storing: m.NewHistogram(prometheus.HistogramOpts{
			Name: "relay_claim_store_seconds", Help: "For each write of new claims, the time from its oldest commit to the store's answer.", Buckets: monitor.Delays,
		}),
	}
}

func (m *metrics) decided(d handoff.Decided) {
	m.handoffs.WithLabelValues(string(d.Outcome), d.Reason.Code.String()).Inc()
	if d.Outcome != handoff.Refused {
		m.freeze.Observe(d.Frozen.Seconds())
	}
}

var (
	connectionsMetric = monitor.Describe("relay_connections", "Connections on this gateway, with those that no worker answers for.")
	bucketsMetric     = monitor.Describe("relay_buckets", "Buckets that this gateway owns.")
	stragglersMetric  = monitor.Describe("relay_stragglers", "Connections that are still here although their bucket has gone.")
	underWayMetric    = monitor.Describe("relay_handoffs_under_way", "Unfinished handoffs, in either direction.")
	listenersMetric   = monitor.Describe("relay_listeners", "Listening sockets whose workers are linked to the agent.")
	leasedMetric      = monitor.Describe("relay_leased", "Whether the gate has a lease. Without one it sends nothing.")
	neighbourMetric   = monitor.Describe("relay_neighbour_reachable", "Whether the agent of the next serving gateway answered this one's last call.")
	modeMetric        = monitor.Describe("relay_mode", "1 for the gateway's mode, and 0 for the others.", "mode")
	remainingMetric   = monitor.Describe("relay_drain_remaining_connections", "Connections that a drain has yet to move; 0 unless the gateway is draining.")
	eventsMetric      = monitor.Describe("relay_agent_events_total", "The agent's counters, as relay status names them.", "event")
)

func (s *server) sample(out *monitor.Sample) {
	st, mode, leased := call(s.mail, (*loop).status), s.members.Mode(), s.gate.Leased()
	if m := s.memory.Read(); mode == "" && m.Joined == s.self {
		mode = m.Mode // the gate serves on, though this agent has yet to reach the store
	}
	st.Connections += s.unattended()
	out.Gauge(connectionsMetric, float64(st.Connections))
	out.Gauge(bucketsMetric, float64(st.Buckets))
	out.Gauge(stragglersMetric, float64(st.Stragglers))
	out.Gauge(underWayMetric, float64(st.Handoffs))
	out.Gauge(listenersMetric, float64(st.Listeners))
	s.planner.Sample(out)
	out.Flag(leasedMetric, leased)
	out.Flag(neighbourMetric, s.neighbour.Unreachable() == "")
	for _, m := range []fleet.Mode{fleet.Serving, fleet.Draining, fleet.Drained} {
		out.Flag(modeMetric, m == mode, string(m))
	}
	remaining := 0
	if mode == fleet.Draining {
		remaining = max(st.Connections, st.Stragglers)
	}
	out.Gauge(remainingMetric, float64(remaining))

	events := map[string]uint64{}
	s.counters.report(events, st.Dropped, s.born())
	out.Counters(eventsMetric, events)
	if packets, err := s.gate.Counters(); err == nil {
		out.Counters(monitor.Packets, packets)
	}

	if mode == "" {
		out.Unready(notJoined.Text)
	}
	if !leased {
		out.Unready(noLease.Text)
	}
	if st.Listeners == 0 {
		out.Unready("no worker is listening")
	}
}
