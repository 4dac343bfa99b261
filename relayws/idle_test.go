package relayws

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relaytls"
)

const maxIdleHeap = 6640

// A footprint is the memory of one connection, in bytes.
type footprint struct{ heap, stack float64 }

// measureIdle holds n secure WebSockets on the real library, each blocked in a
// read after a message too long for any small buffer, before and after a move.
// The clients' sockets and the fake agent share the heap, so it errs high.
func measureIdle(t testing.TB, n int) (fresh, moved footprint) {
	server, config := layertest.Configs()
	fleet, served := relaytest.New(t), make(chan struct{}, n)
	listen := func() relay.Listener {
		ln := NewListener(relaytls.NewListener(fleet.Listen(), server), Config{})
		go func() { _ = relay.Serve(ln, func(c relay.Conn) { idle(c.(*Conn), served) }) }()
		return ln
	}
	source, target := listen(), listen()
	sockets := make([]net.Conn, 0, n)
	makeSpareGoroutines(4 * n)
	empty := memoryInUse()
	measure := func() footprint {
		for range n {
			<-served
		}
		used := memoryInUse()
		return footprint{(used.heap - empty.heap) / float64(n), (used.stack - empty.stack) / float64(n)}
	}

	for range n {
		sockets = append(sockets, fleet.Dial(source))
		client := tls.Client(sockets[len(sockets)-1], config) // dropped, unlike its socket
		send(t, client, []byte(upgradeRequest))
		expect(t, client, upgradeResponse)
		send(t, client, clientFrame(opText, true, strings.Repeat("x", 20000)))
	}
	fresh = measure()
	fleet.Move(source, target)
	moved = measure()
	runtime.KeepAlive(sockets)
	return fresh, moved
}

// The runtime never frees a goroutine's record, and how many a move needs at once is chance.
func makeSpareGoroutines(n int) {
	var spare sync.WaitGroup
	done := make(chan struct{})
	for range n {
		spare.Add(1)
		go func() { <-done; spare.Done() }()
	}
	close(done)
	spare.Wait()
}

func idle(c *Conn, served chan<- struct{}) {
	if !c.Resumed() {
		if _, message, err := c.ReadMessage(); err == nil {
			_ = c.WriteMessage(Text, message)
		}
	}
	served <- struct{}{}
	if _, _, err := c.ReadMessage(); errors.Is(err, relay.ErrMoving) {
		_ = c.Handoff(nil)
	}
}

func memoryInUse() footprint {
	for range 3 { // enough to empty the pools
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return footprint{float64(stats.HeapAlloc), float64(stats.StackInuse)}
}

// The links that a move passes through keep their buffers, whose size is chance. So this
// takes the median of nine readings, which is settled once five are on one side of the limit.
func TestAnIdleConnectionHoldsNoBuffer(t *testing.T) {
	var within, over []float64
	for len(within) < 5 && len(over) < 5 {
		measured := t.Run("", func(t *testing.T) {
			fresh, moved := measureIdle(t, 1000)
			if heap := max(fresh.heap, moved.heap); heap <= maxIdleHeap {
				within = append(within, heap)
			} else {
				over = append(over, heap)
			}
		})
		if !measured {
			return
		}
	}
	if t.Logf("within the limit: %.0f; over it: %.0f", within, over); len(over) == 5 {
		t.Fatalf("a connection takes %.0f bytes of heap; want at most %d", over, maxIdleHeap)
	}
}

func BenchmarkIdle(b *testing.B) {
	fresh, moved := measureIdle(b, 2000)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(fresh.heap, "heap-B/conn")
	b.ReportMetric(moved.heap, "moved-heap-B/conn")
	b.ReportMetric(moved.stack, "stack-B/conn")
}
