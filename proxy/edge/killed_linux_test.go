package edge

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

const backendVariable = "EDGE_TEST_BACKEND"

// beEdge serves, if this process is an edge that startProcess has started.
func beEdge(t *testing.T) bool {
	backend := os.Getenv(backendVariable)
	if backend != "" {
		check(t, New(Listening.Listen).Apply([]Route{{Listen: "127.0.0.1:0", Backends: []string{backend}}}))
		_, _ = io.Copy(io.Discard, os.Stdin)
	}
	return backend != ""
}

// startProcess runs the test again, as an edge.
func (w *world) startProcess() *relaytest.Process {
	cmd := exec.Command(os.Args[0], "-test.run=^"+w.Name()+"$")
	cmd.Env = append(os.Environ(), backendVariable+"="+w.backend.Addr().String())
	_, err := cmd.StdinPipe()
	check(w, err)
	return w.fleet.Start(cmd)
}

// A FIN would pass off part of a plain stream as the whole.
func TestAKilledEdgeResetsTheStreamsThatHaveNotEnded(t *testing.T) {
	if beEdge(t) {
		return
	}
	w := newWorld(t, kind{})
	edge := w.startProcess()
	pair := func() (client, backend peer) {
		client, backend = w.dialAt(edge.Addr()), w.accept()
		carries(t, backend, client)
		return client, backend
	}
	client, backend := pair()
	finished, answering := pair()
	check(t, finished.CloseWrite())
	expectEnd(t, answering, io.EOF)
	check(t, edge.Process.Kill())
	for _, cut := range []peer{client, backend, finished} {
		expectEnd(t, cut, syscall.ECONNRESET)
	}
}
