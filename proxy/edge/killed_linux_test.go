package edge

import (
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const backendVariable = "EDGE_TEST_BACKEND"

// A FIN would pass off part of a plain stream as the whole.
func TestAKilledEdgeResetsTheStreamsThatHaveNotEnded(t *testing.T) {
	if backend := os.Getenv(backendVariable); backend != "" {
		check(t, New(Listening.Listen).Apply([]Route{{Listen: "127.0.0.1:0", Backends: []string{backend}}}))
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	w := newWorld(t, kind{})
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), backendVariable+"="+w.backend.Addr().String())
	_, err := cmd.StdinPipe()
	check(t, err)
	edge := w.fleet.Start(cmd)
	pair := func() (client, backend peer) {
		tcp, err := net.DialTCP("tcp", nil, edge.Addr().(*net.TCPAddr))
		check(t, err)
		client, backend = w.greet(tcp, false, nil, nil), w.accept()
		carries(t, backend, client)
		return client, backend
	}
	client, backend := pair()
	finished, answering := pair()
	check(t, finished.CloseWrite())
	expectEnd(t, answering, io.EOF)
	check(t, cmd.Process.Kill())
	for _, cut := range []peer{client, backend, finished} {
		expectEnd(t, cut, syscall.ECONNRESET)
	}
}
