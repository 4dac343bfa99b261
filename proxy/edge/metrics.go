package edge

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/metric"
)

var (
	pairsNow          = metric.Gauge("connections", "Clients that this worker serves.", "listen")
	acceptedTotal     = metric.Counter("accepted_total", "New clients, after any TLS handshake.", "listen")
	resumedTotal      = metric.Counter("resumed_total", "Clients that moved here, or came back from a move that failed.", "listen")
	unservedTotal     = metric.Counter("unserved_total", "Clients that were reset because no backend could be reached.", "listen")
	resetTotal        = metric.Counter("resets_total", "Pairs that were reset because one side had failed.", "listen")
	bytesTotal        = metric.Counter("bytes_total", "Bytes passed on, not counting those of TLS that the edge ends.", "listen", "from")
	refusedTotal      = metric.Counter("refused_total", "New clients that a limit refused.", "listen", "limit")
	idleTotal         = metric.Counter("idle_total", "Pairs that were reset for being idle.", "listen")
	handshakeFailures = metric.Counter("handshake_failures_total", "Clients whose TLS handshakes failed.", "listen", "reason")
	requestsTotal     = metric.Counter("requests_total", "HTTP requests that were passed to a backend.", "listen")
	httpErrors        = metric.Counter("http_errors_total", "HTTP requests that the edge answered itself, or whose responses it cut short.", "listen", "status")
	retiredTotal      = metric.Counter("retired_total", "Pairs that were reset because their backend is retired.", "listen")
)

type listenerMetrics struct {
	pairs                                             prometheus.Gauge
	accepted, resumed, unserved, reset, retired, idle prometheus.Counter
	fromClients, fromBackends, requests               prometheus.Counter
}

func metricsOf(listen string) listenerMetrics {
	// An alert misses the rise of a series that was absent.
	for _, exceeded := range []limit.Exceeded{limit.MaxConnections, limit.MaxPerSource} {
		refusedTotal.WithLabelValues(listen, string(exceeded))
	}
	for _, reason := range []string{"refused", "alert", "timeout", "closed"} {
		handshakeFailures.WithLabelValues(listen, reason)
	}
	for _, status := range []string{"502", "503"} {
		httpErrors.WithLabelValues(listen, status)
	}
	return listenerMetrics{
		pairs:    pairsNow.WithLabelValues(listen),
		accepted: acceptedTotal.WithLabelValues(listen), resumed: resumedTotal.WithLabelValues(listen),
		unserved: unservedTotal.WithLabelValues(listen), reset: resetTotal.WithLabelValues(listen),
		requests: requestsTotal.WithLabelValues(listen),
		retired:  retiredTotal.WithLabelValues(listen), idle: idleTotal.WithLabelValues(listen),
		fromClients: bytesTotal.WithLabelValues(listen, "client"), fromBackends: bytesTotal.WithLabelValues(listen, "backend"),
	}
}
