package relaytls

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytest"
)

// ends are those of a connection over loopback, whose client is crypto/tls.
type ends struct{ server, client net.Conn }

func connectOver(b *testing.B, ln net.Listener, config *tls.Config) ends {
	b.Cleanup(func() { _ = ln.Close() })
	accepted := make(chan net.Conn)
	go func() {
		server, _ := ln.Accept()
		_, _ = server.Read(make([]byte, 1))
		accepted <- server
	}()
	client, err := tls.Dial("tcp", ln.Addr().String(), config)
	must(b, err)
	send(b, client, []byte{0})
	e := ends{<-accepted, client}
	b.Cleanup(func() { _, _ = e.client.Close(), e.server.Close() })
	return e
}

// pour times so many writes of one size, until the last is read.
func pour(b *testing.B, from, to net.Conn, writes, size int) time.Duration {
	out, in, start := make([]byte, size), make([]byte, size), time.Now()
	go func() {
		for range writes {
			_, _ = from.Write(out)
		}
	}()
	for range writes {
		if _, err := io.ReadFull(to, in); err != nil {
			b.Fatal(err)
		}
	}
	return time.Since(start)
}

// BenchmarkThroughput pits this package on the real library against crypto/tls
// on package net. They take turns within each iteration, so that they suffer the
// same noise, and the figures are medians over the iterations.
func BenchmarkThroughput(b *testing.B) {
	for _, v := range []variant{tls13, tls12, variants[3]} {
		for _, size := range []int{512, 16 << 10, 256 << 10} {
			for _, way := range []string{"read", "write"} {
				b.Run(fmt.Sprintf("%s/%s/%d", v.name, way, size), func(b *testing.B) { compare(b, v, way, size) })
			}
		}
	}
}

func compare(b *testing.B, v variant, way string, size int) {
	server, client := v.configs()
	server.DynamicRecordSizingDisabled = true
	plain, err := tls.Listen("tcp", "127.0.0.1:0", server)
	must(b, err)
	ours, theirs := connectOver(b, NewListener(relaytest.New(b).Listen(), server), client), connectOver(b, plain, client)
	writes := min(4<<20/size, 2000)
	rate := func(e ends) float64 {
		from, to := e.client, e.server
		if way == "write" {
			from, to = to, from
		}
		return float64(writes*size) / 1e6 / pour(b, from, to, writes, size).Seconds()
	}
	var ourRates, theirRates []float64
	for b.Loop() {
		ourRates, theirRates = append(ourRates, rate(ours)), append(theirRates, rate(theirs))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(median(ourRates), "relaytls-MB/s")
	b.ReportMetric(median(theirRates), "crypto/tls-MB/s")
	b.ReportMetric(100*median(ourRates)/median(theirRates), "%")
}

func median(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// BenchmarkMove is this layer's share of a move: saving, checking and restoring.
func BenchmarkMove(b *testing.B) {
	c, inner := newPair(b, tls13).server, layertest.NewClient().Server()
	b.ReportAllocs()
	for b.Loop() {
		own, upper, err := format.Unwrap(format.Wrap(c.save().marshal(), nil))
		must(b, err)
		must(b, checkState(own))
		_, err = restore(inner, own, upper)
		must(b, err)
	}
}
