package edge

import (
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

// fullAt is how many pairs fit in the small edge, which keeps half of its descriptors in reserve.
const fullAt = 32

// beSmallEdge serves, with few descriptors, if this process is an edge that a test has started.
func beSmallEdge(t *testing.T) bool {
	if os.Getenv(backendVariable) != "" {
		check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4 * fullAt, Max: 4 * fullAt}))
	}
	return beEdge(t)
}

func TestAFullEdgeLeavesClientsWaitingUntilOthersLeave(t *testing.T) {
	overfill(t, func(*world, *relaytest.Process) {})
}

func TestAFullEdgeThatStopsPassesOnTheClientsThatAreWaiting(t *testing.T) {
	overfill(t, func(w *world, full *relaytest.Process) {
		check(t, full.Process.Signal(syscall.SIGTERM))
		w.start()
	})
}

// overfill calls then when an edge is full, and expects every client to be served.
func overfill(t *testing.T, then func(*world, *relaytest.Process)) {
	if beSmallEdge(t) {
		return
	}
	w := newWorld(t, kind{})
	edge := w.startProcess()
	var clients []peer
	for range 4 * fullAt {
		client := w.dialAt(edge.Addr())
		send(t, client, []byte("hello"))
		check(t, client.CloseWrite())
		clients = append(clients, client)
	}
	var served []peer
	for range fullAt {
		served = append(served, w.accept())
	}
	then(w, edge)
	for left := len(clients); left > 0; left-- {
		expect(t, served[0], []byte("hello"))
		send(t, served[0], []byte("bye"))
		expectEnd(t, served[0], io.EOF)
		check(t, served[0].Close())
		if served = served[1:]; left > fullAt {
			served = append(served, w.accept())
		}
	}
	for _, client := range clients {
		expect(t, client, []byte("bye"))
		expectEnd(t, client, io.EOF)
	}
}
