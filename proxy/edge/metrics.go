package edge

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater/relay/proxy/edge/metric"
)

var (
	pairsNow      = metric.Gauge("connections", "Clients that this worker serves.", "listen")
	acceptedTotal = metric.Counter("accepted_total", "New clients, after any TLS handshake.", "listen")
	resumedTotal  = metric.Counter("resumed_total", "Clients that moved here, or came back from a move that failed.", "listen")
	unservedTotal = metric.Counter("unserved_total", "Clients that were reset because no backend could be reached.", "listen")
	resetTotal    = metric.Counter("resets_total", "Pairs that were reset because one side had failed.", "listen")
	bytesTotal    = metric.Counter("bytes_total", "Bytes passed on, not counting those of TLS that the edge ends.", "listen", "from")
	retiredTotal  = metric.Counter("retired_total", "Pairs that were reset because their backend is retired.", "listen")
)

type listenerMetrics struct {
	pairs                                       prometheus.Gauge
	accepted, resumed, unserved, reset, retired prometheus.Counter
	fromClients, fromBackends                   prometheus.Counter
}

func metricsOf(listen string) listenerMetrics {
	return listenerMetrics{
		pairs:    pairsNow.WithLabelValues(listen),
		accepted: acceptedTotal.WithLabelValues(listen), resumed: resumedTotal.WithLabelValues(listen),
		unserved: unservedTotal.WithLabelValues(listen), reset: resetTotal.WithLabelValues(listen),
		retired:     retiredTotal.WithLabelValues(listen),
		fromClients: bytesTotal.WithLabelValues(listen, "client"), fromBackends: bytesTotal.WithLabelValues(listen, "backend"),
	}
}
