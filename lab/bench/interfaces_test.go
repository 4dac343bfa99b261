package bench_test

import (
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench"
	"github.com/tidewater/relay/server/lab/labtest"
)

// BenchmarkInterfaces serves steady traffic through each interface, and drains it. Each case is one run on a lab of its own.
func BenchmarkInterfaces(b *testing.B) {
	b.Setenv("PYTHONPATH", filepath.Join(labtest.Root(), "examples/python"))
	for _, connections := range []int{1000, 60000} {
		for _, name := range lab.Interfaces {
			sizes := []int{100, 100_000}
			if name == "relayhttp" {
				sizes = []int{0}
			}
			for _, size := range sizes {
				options := bench.Defaults("echo")
				options.Fleet.Interface, options.Fleet.StateSize = name, size
				measure(b, name, connections, options)
			}
		}
		measure(b, "proxy", connections, bench.Defaults("proxy"))
	}
}

func measure(b *testing.B, name string, connections int, options bench.Options) {
	options.Connections, options.Workload.Burst, options.Workload.Round, options.Window = connections, false, 5*time.Second, 5*time.Second
	b.Run(fmt.Sprintf("%s/%d/%dB", name, connections, options.Fleet.StateSize), func(b *testing.B) {
		report, err := bench.Run(b.Context(), newFleet(b), options, io.Discard)
		if err != nil {
			b.Fatal(err)
		} else if !report.Passed {
			b.Error(report.Headline(), report.Violations)
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(report.Outcome.Seconds, "s/drain")
		b.ReportMetric(float64(report.StallP99), "ms/p99-stall")
		b.ReportMetric(report.Cost.Delivery, "µs/delivery")
		b.ReportMetric(report.Cost.WholeMove(), "µs/move")
	})
}
