package relaytls

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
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
// on package net. They take short turns, in random order, so that they suffer
// the same noise.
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
	movable := NewListener(relaytest.New(b).Listen(), server)
	const ours, theirs = 0, 1
	rivals := [2]ends{ours: connectOver(b, movable, client), theirs: connectOver(b, plain, client)}
	writes := min(4<<20/size, 2000)
	var spent [2]time.Duration
	for b.Loop() {
		for _, i := range rand.Perm(len(rivals)) {
			from, to := rivals[i].client, rivals[i].server
			if way == "write" {
				from, to = to, from
			}
			spent[i] += pour(b, from, to, writes, size)
		}
	}
	megabytes := float64(b.N*writes*size) / 1e6
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(megabytes/spent[ours].Seconds(), "relaytls-MB/s")
	b.ReportMetric(megabytes/spent[theirs].Seconds(), "crypto/tls-MB/s")
	b.ReportMetric(100*spent[theirs].Seconds()/spent[ours].Seconds(), "%")
}

// BenchmarkMove is this layer's share of a move: saving, checking and restoring.
func BenchmarkMove(b *testing.B) {
	c, inner := newPair(b, tls13).server, layertest.NewClient().Server()
	b.ReportAllocs()
	for b.Loop() {
		own, upper, err := format.Unwrap(c.save().wrap(format, nil))
		must(b, err)
		must(b, checkState(own))
		_, err = restore(inner, own, upper)
		must(b, err)
	}
}

// BenchmarkCheckOfCertificates is what a client's, and its issuer's, add to a move.
func BenchmarkCheckOfCertificates(b *testing.B) {
	own, issuer := layertest.Certificate("pump", layertest.NewKey()).Leaf.Raw, layertest.Certificate("root", layertest.NewKey()).Leaf.Raw
	f := facts{presented: chain{own}, verified: []chain{{own, issuer}}}
	b.ReportAllocs()
	for b.Loop() {
		must(b, f.check())
	}
}
