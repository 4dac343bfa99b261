//go:build linux

package worker_test

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

// againstNet runs a benchmark on a plain connection, and on one of ours.
func againstNet(b *testing.B, run func(b *testing.B, client, server net.Conn)) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	defer plain.Close()
	on := func(ln net.Listener) func(*testing.B) {
		return func(b *testing.B) {
			client := dial(b, ln.Addr().String())
			server, err := ln.Accept()
			check(b, err)
			defer server.Close()
			b.ReportAllocs()
			run(b, client, server)
		}
	}
	// Once started, ours keeps a thread asleep in the poller, as any server
	// does. Waking that thread costs more than the library, so both must pay.
	f := relaytest.New(b)
	ours := f.Listen()
	f.Count(ours)
	b.Run("net", on(plain))
	b.Run("relay", on(ours))
}

// One goroutine plays both ends, so that only the calls themselves are timed.
func BenchmarkReadAndWrite(b *testing.B) {
	againstNet(b, func(b *testing.B, client, server net.Conn) {
		for p := make([]byte, 500); b.Loop(); {
			_, _ = client.Write(p)
			_, _ = io.ReadFull(server, p)
			_, _ = server.Write(p)
			_, _ = io.ReadFull(client, p)
		}
	})
}

func BenchmarkBulkBothWays(b *testing.B) {
	againstNet(b, func(b *testing.B, client, server net.Conn) {
		p := make([]byte, 32<<10)
		for _, c := range []net.Conn{client, server} {
			go func() {
				for sink := make([]byte, len(p)); ; {
					if _, err := c.Read(sink); err != nil {
						return
					}
				}
			}()
		}
		go func() {
			for write(client, p) == nil {
			}
		}()
		b.SetBytes(int64(len(p)))
		for b.Loop() {
			check(b, write(server, p))
		}
	})
}

// It times the source, the target and the fake agent together.
func BenchmarkHandoff(b *testing.B) {
	const count = 1000
	f := relaytest.New(b)
	from, to := f.Listen(), f.Listen()
	serve(func(c relay.Conn) {
		if errors.Is(readError(c), relay.ErrMoving) {
			_ = c.Handoff(make([]byte, 200))
		}
	}, from, to)
	for range count {
		f.Dial(from)
	}
	for b.Loop() {
		f.Move(from, to)
		from, to = to, from
	}
	b.ReportMetric(float64(b.N*count)/b.Elapsed().Seconds(), "connections/s")
}
