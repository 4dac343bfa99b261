package datapath

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func BenchmarkEmptyHold(b *testing.B) {
	g := detachedGate(b)
	for b.Loop() {
		g.SetPhase(slot, steering.Holding)
		g.SetPhase(slot, steering.Frozen)
		g.SetPhase(slot, steering.Committed)
	}
}

// BenchmarkHoldDuringUpload holds an upload for 2 ms in every 20, and counts
// what an ordinary TCP retransmits. Loss probes are off: any pause draws one.
func BenchmarkHoldDuringUpload(b *testing.B) {
	for _, megabytesPerSecond := range []int{10, 100, 100_000} {
		b.Run(fmt.Sprint(megabytesPerSecond, "MBps"), func(b *testing.B) {
			f := newFleet(b)
			f.client.Sysctl("net.ipv4.tcp_early_retrans", "0")
			f.gate.SetRecord(slot, steering.Record{Phase: steering.Aborted})
			routeAll(f.gate, inHandoff)
			f.gateway.serve(flow4.Service, func(c net.Conn) { _, _ = io.Copy(io.Discard, c) })
			c := f.client.dial(flow4)
			go upload(c, megabytesPerSecond)

			var releasing time.Duration
			for b.Loop() {
				time.Sleep(18 * time.Millisecond)
				f.gate.SetPhase(slot, steering.Holding)
				time.Sleep(2 * time.Millisecond)
				start := time.Now()
				f.gate.SetPhase(slot, steering.Aborted)
				releasing += time.Since(start)
			}
			holds := float64(b.N)
			b.ReportMetric(float64(releasing.Nanoseconds())/holds, "ns/op")
			b.ReportMetric(float64(counters(b, f.gate)["replayed"])/holds, "frames/hold")
			b.ReportMetric(float64(retransmissions(b, c))/holds, "retransmits/hold")
		})
	}
}

// upload writes at the given rate, or as fast as it can, until c is closed.
func upload(c net.Conn, megabytesPerSecond int) {
	chunk := make([]byte, megabytesPerSecond*1000)
	tick := time.NewTicker(time.Millisecond)
	defer tick.Stop()
	for range tick.C {
		if _, err := c.Write(chunk); err != nil {
			return
		}
	}
}

// BenchmarkGateEgress is the cost of a segment that is sent, lease included.
func BenchmarkGateEgress(b *testing.B) {
	g := detachedGate(b)
	routeAll(g, local)
	v, took, err := g.objects.GateEgress.Benchmark(leaving(reply(flow4, ack)), b.N, b.ResetTimer)
	if err != nil || verdict(v) != pass {
		b.Fatalf("verdict %d, error %v", v, err)
	}
	b.ReportMetric(float64(took.Nanoseconds()), "ns/op")
}

// BenchmarkManyFlowRoutes is the cost of a full gateway's worth: to set each, to list them, and to a segment.
func BenchmarkManyFlowRoutes(b *testing.B) {
	g, r := detachedGate(b), rand.New(rand.NewPCG(1, 2))
	flows := make([]steering.Flow, 200_000)
	begun := time.Now()
	for i := range flows {
		flows[i] = randomFlow(r)
		must(b, g.SetFlow(flows[i], local))
	}
	setting := time.Since(begun)
	_, err := g.Flows()
	must(b, err)
	listing := time.Since(begun) - setting

	var sending time.Duration
	for b.Loop() {
		_, took, err := g.objects.GateEgress.Benchmark(leaving(reply(flows[r.IntN(len(flows))], ack)), 1, nil)
		must(b, err)
		sending += took
	}
	b.ReportMetric(float64(sending)/float64(b.N), "ns/op")
	b.ReportMetric(float64(setting)/float64(len(flows)), "ns/set")
	b.ReportMetric(float64(listing)/float64(len(flows)), "ns/listed")
}
