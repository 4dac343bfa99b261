package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	pairsNow      = gauge("connections", "Clients that this worker serves.", "listen")
	acceptedTotal = counter("accepted_total", "New clients, after any TLS handshake.", "listen")
	resumedTotal  = counter("resumed_total", "Clients that moved here, or came back from a move that failed.", "listen")
	unservedTotal = counter("unserved_total", "Clients that were reset because no backend could be reached.", "listen")
	resetTotal    = counter("resets_total", "Pairs that were reset because one side had failed.", "listen")
	bytesTotal    = counter("bytes_total", "Bytes passed on, not counting those of TLS that the edge ends.", "listen", "from")

	backendPairs    = gauge("backend_connections", "This worker's connections to a backend, with those being dialled.", "backend")
	backendDown     = gauge("backend_down", "Listeners whose health checks say that a backend is down.", "backend")
	backendFailures = counter("backend_failures_total", "Dials and TLS handshakes that failed, apart from health checks.", "backend")
)

func gauge(name, help string, labels ...string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Namespace: "relay_edge", Name: name, Help: help}, labels)
}

func counter(name, help string, labels ...string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Namespace: "relay_edge", Name: name, Help: help}, labels)
}

type listenerMetrics struct {
	pairs                              prometheus.Gauge
	accepted, resumed, unserved, reset prometheus.Counter
	fromClients, fromBackends          prometheus.Counter
}

func metricsOf(listen string) listenerMetrics {
	return listenerMetrics{
		pairs:    pairsNow.WithLabelValues(listen),
		accepted: acceptedTotal.WithLabelValues(listen), resumed: resumedTotal.WithLabelValues(listen),
		unserved: unservedTotal.WithLabelValues(listen), reset: resetTotal.WithLabelValues(listen),
		fromClients: bytesTotal.WithLabelValues(listen, "client"), fromBackends: bytesTotal.WithLabelValues(listen, "backend"),
	}
}

type backendMetrics struct {
	pairs, down prometheus.Gauge
	failures    prometheus.Counter
}

func backendMetricsOf(address string) backendMetrics {
	return backendMetrics{backendPairs.WithLabelValues(address), backendDown.WithLabelValues(address), backendFailures.WithLabelValues(address)}
}
