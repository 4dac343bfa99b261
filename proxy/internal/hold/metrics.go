package hold

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	connections = promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "relay_proxy_connections", Help: "Connections held, by the format that they take."}, []string{"format"})
	resumed     = promauto.NewCounter(prometheus.CounterOpts{Name: "relay_proxy_resumed_total", Help: "Held connections that have moved here, or come back."})
	deliveries  = promauto.NewCounter(prometheus.CounterOpts{Name: "relay_proxy_deliveries_total", Help: "Published messages written to clients."})
	failures    = promauto.NewCounterVec(prometheus.CounterOpts{Name: "relay_proxy_failures_total", Help: "Requests refused and connections ended, by cause."}, []string{"cause"})
	waiting     = promauto.NewGauge(prometheus.GaugeOpts{Name: "relay_proxy_backend_waiting", Help: "WebSockets whose events are waiting for a turn at the backend."})
	callSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "relay_proxy_backend_seconds", Help: "How long the backend took over WebSocket events."})
)

// A counter that first appears at 1 shows no rate, so no alert would see the first failure.
func init() {
	for _, c := range []cause{errUnreachable, errLate, errFailed, errMalformed, errNoLog, errLost, errSlow, errStalled, errUnanswered, errUnheard, errUntold, errOtherSite} {
		failures.WithLabelValues(string(c))
	}
}
