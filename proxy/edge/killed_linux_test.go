package edge

import (
	"crypto/tls"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

const backendVariable = "EDGE_TEST_BACKEND"

// beEdge serves, if this process is an edge that startProcess has started.
func beEdge(t *testing.T) bool {
	backend := os.Getenv(backendVariable)
	if backend != "" {
		e, stops := New(Listening.Listen), make(chan os.Signal, 1)
		signal.Notify(stops, syscall.SIGTERM)
		check(t, e.Apply([]Route{{Listen: "127.0.0.1:0", Settings: poolOf(backend)}}))
		go func() {
			<-stops
			_ = e.Stop(t.Context())
		}()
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

// A target's edge may be killed between a move's verdict and its first call for the pair. The agent gives
// a client that nobody has touched the options of its listener, so those must be what a pair needs.
func TestAClientThatHasNoPairYetIsResetIfTheEdgeDies(t *testing.T) {
	w := newWorld(t, kind{})
	e := New(func(string, string) (relay.Listener, error) { return w.fleet.ListenWith(Listening), nil })
	l, err := e.newListener(w.route)
	check(t, err)
	w.fleet.Dial(l)
	client, err := l.AcceptConn()
	check(t, err)
	defer client.Close()
	raw, err := client.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		if linger, err := unix.GetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER); err != nil || *linger != (unix.Linger{Onoff: 1}) {
			t.Errorf("its SO_LINGER is %+v, %v", linger, err)
		}
	}))
}

func TestAFailedHandshakeEndsWithItsAlertAndNoReset(t *testing.T) {
	w := newWorld(t, kind{client: tls.VersionTLS12}).start()
	config := w.cert.Client.Clone()
	config.MinVersion = tls.VersionTLS13
	tcp := w.fleet.Dial(w.here)
	if err := tls.Client(tcp, config).Handshake(); err == nil || !strings.Contains(err.Error(), "protocol version") {
		t.Fatalf("the handshake ends with %v", err)
	}
	expectEnd(t, tcp, io.EOF)
}
