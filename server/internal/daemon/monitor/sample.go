package monitor

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A Sample is a daemon at one moment.
type Sample struct {
	taken   time.Time
	metrics []prometheus.Metric
	unready error
}

// Describe declares a metric that samples may have.
func Describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, labels, nil)
}

// Gauge adds a value that goes up and down.
func (s *Sample) Gauge(d *prometheus.Desc, value float64, labels ...string) {
	s.add(d, prometheus.GaugeValue, value, labels)
}

// Flag adds a gauge that is 1 or 0.
func (s *Sample) Flag(d *prometheus.Desc, set bool, labels ...string) {
	if set {
		s.Gauge(d, 1, labels...)
	} else {
		s.Gauge(d, 0, labels...)
	}
}

// Counter adds a value that only goes up.
func (s *Sample) Counter(d *prometheus.Desc, count uint64) {
	s.add(d, prometheus.CounterValue, float64(count), nil)
}

// Counters adds counts, each with its name as d's one label.
func (s *Sample) Counters(d *prometheus.Desc, counts map[string]uint64) {
	for name, count := range counts {
		s.add(d, prometheus.CounterValue, float64(count), []string{name})
	}
}

// Unready adds a reason why the node cannot carry traffic.
func (s *Sample) Unready(reason string) { s.unready = errors.Join(s.unready, errors.New(reason)) }

// add leaves out a metric whose labels are not text, since some are other nodes' names.
func (s *Sample) add(d *prometheus.Desc, kind prometheus.ValueType, value float64, labels []string) {
	if metric, err := prometheus.NewConstMetric(d, kind, value, labels...); err == nil {
		s.metrics = append(s.metrics, metric)
	}
}

// A collector describes nothing, which lets it collect whatever a sample has.
type collector func(*Sample)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (take collector) Collect(out chan<- prometheus.Metric) {
	var s Sample
	take(&s)
	for _, metric := range s.metrics {
		out <- metric
	}
}

// Packets is what fronts and gates have done with packets.
var Packets = Describe("relay_packets_total", "Packets at a front or a gate, by what became of them. The names of drops begin with drop_.", "fate")

// Delays are the buckets of every histogram of time. They have an edge at each
// of the pace's, the stall's and the steering's limits: 30, 200 and 250 ms.
var Delays = []float64{.001, .0025, .005, .0075, .01, .015, .02, .025, .03, .04, .05, .075, .1, .15, .2, .25, .35, .5, 1, 2.5, 5, 10}
