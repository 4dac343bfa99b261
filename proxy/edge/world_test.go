package edge

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/edge/pool"
	"github.com/tidewater/relay/proxy/internal/testcert"
	"github.com/tidewater/relay/relaytest"
)

const patience = time.Minute

func check(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// A world is two edges with one route, under a fake agent.
type world struct {
	testing.TB
	fleet       *relaytest.Fleet
	route       Route
	cert        testcert.Cert
	backendTLS  *tls.Config
	backend     *net.TCPListener
	here, there *listener
}

// A kind is the versions of TLS on the two sides; zero is none.
type kind struct{ client, backend uint16 }

func eachKind(t *testing.T, test func(*testing.T, *world)) {
	for name, k := range map[string]kind{
		"plain": {}, "ended": {client: tls.VersionTLS13},
		"both 1.3": {tls.VersionTLS13, tls.VersionTLS13}, "both 1.2": {tls.VersionTLS12, tls.VersionTLS12},
	} {
		t.Run(name, func(t *testing.T) { test(t, newWorld(t, k).start()) })
	}
}

// eachWay runs test with the client as one peer of a new pair, and then with the backend.
func eachWay(t *testing.T, test func(t *testing.T, w *world, one, other peer)) {
	t.Run("client", func(t *testing.T) {
		eachKind(t, func(t *testing.T, w *world) { test(t, w, w.dial(), w.accept()) })
	})
	t.Run("backend", func(t *testing.T) {
		eachKind(t, func(t *testing.T, w *world) {
			client := w.dial()
			test(t, w, w.accept(), client)
		})
	})
}

func newWorld(t testing.TB, k kind) *world {
	w := &world{TB: t, fleet: relaytest.New(t), cert: testcert.New(t, "edge.test"), backend: listen(t)}
	w.route = Route{Listen: t.Name(), Settings: poolOf(w.backend.Addr().String())}
	if k.client != 0 {
		w.route.TLS = w.cert.Server.Clone()
		w.route.TLS.MaxVersion = k.client
	}
	if k.backend != 0 {
		w.backendTLS = w.cert.Client.Clone()
		w.backendTLS.MaxVersion, w.route.BackendTLS = k.backend, w.backendTLS.Clone
	}
	return w
}

func poolOf(addresses ...string) (s pool.Settings) {
	for _, address := range addresses {
		s.Backends = append(s.Backends, pool.Entry{Address: address})
	}
	return s
}

func (e *Edge) pairsTo(backend net.Listener) int64 {
	m := e.backends.Arrive(netip.MustParseAddrPort(backend.Addr().String()), backend.Addr().String())
	m.Release()
	return m.Pairs()
}

// listen avoids 127.0.0.1, where other tests' clients go on dialling ports that their servers have given up.
func listen(t testing.TB) *net.TCPListener {
	ln, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 35, 1), Port: testkit.Port(t)})
	check(t, errors.Join(err, ln.SetDeadline(time.Now().Add(patience))))
	t.Cleanup(func() { _ = ln.Close() })
	return ln
}

func (w *world) start() *world {
	for _, l := range []**listener{&w.here, &w.there} {
		e := New(func(string, string) (relay.Listener, error) { return w.fleet.ListenWith(Listening), nil })
		check(w, e.Apply([]Route{w.route}))
		*l = e.listeners[w.route.Listen]
		w.Cleanup(func() { (*l).route.Load().stop(); e.giveUp() })
	}
	return w
}

// aloneEdge has no agent, so it listens where it is told to, and dials from the host.
func aloneEdge(t testing.TB) *Edge {
	config := Listening
	config.Agent = t.TempDir() + "/none"
	e := New(config.Listen)
	t.Cleanup(func() { _ = e.Stop(t.Context()) }) // which has ended, so the pairs that are left are reset
	return e
}

// move moves every pair, after a move that fails.
func (w *world) move() {
	w.Helper()
	w.fleet.Abort(w.here)
	w.fleet.Move(w.here, w.there)
	w.here, w.there = w.there, w.here
}

// A peer is the far end of one side.
type peer struct {
	stream
	tcp *net.TCPConn
}

type stream interface {
	net.Conn
	CloseWrite() error
}

func (w *world) dial() peer {
	w.Helper()
	return w.greet(w.fleet.Dial(w.here), w.route.TLS != nil, tls.Client, w.cert.Client)
}

// dialAt makes a plain client, and does not wait for an edge to accept it.
func (w *world) dialAt(edge net.Addr) peer {
	w.Helper()
	tcp, err := net.DialTCP("tcp", nil, edge.(*net.TCPAddr))
	check(w, err)
	return w.greet(tcp, false, nil, nil)
}

func (w *world) accept() peer {
	w.Helper()
	tcp, err := w.backend.AcceptTCP()
	check(w, err)
	return w.greet(tcp, w.route.BackendTLS != nil, tls.Server, w.cert.Server)
}

func (w *world) greet(tcp *net.TCPConn, secure bool, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) peer {
	w.Helper()
	w.Cleanup(func() { _ = tcp.Close() }) // and not by the garbage collector before that
	if check(w, tcp.SetDeadline(time.Now().Add(patience))); !secure {
		return peer{tcp, tcp}
	}
	c := wrap(tcp, config)
	check(w, c.Handshake())
	return peer{c, tcp}
}

func (p peer) reset() {
	_ = p.tcp.SetLinger(0)
	_ = p.tcp.Close()
}

func noise(size int) []byte {
	p := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int())}).Read(p)
	return p
}

func send(t testing.TB, to io.Writer, p []byte) {
	t.Helper()
	_, err := to.Write(p)
	check(t, err)
}

func expect(t testing.TB, from io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if n, err := io.ReadFull(from, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %d bytes that begin %.20q, and %v; want %d that begin %.20q", n, got, err, len(want), want)
	}
}

func carries(t testing.TB, from, to peer) {
	t.Helper()
	message := noise(1000)
	send(t, from, message)
	expect(t, to, message)
}

func expectEnd(t testing.TB, from io.Reader, want error) {
	t.Helper()
	if n, err := from.Read(make([]byte, 1)); n > 0 || !errors.Is(err, want) {
		t.Fatalf("got %d bytes and %v, want %v", n, err, want)
	}
}

// awaitEmpty checks that a pair leaves nothing behind.
func (w *world) awaitEmpty() {
	w.Helper()
	_ = w.backend.Close() // which ends the pair of any client that is not this test's
	for _, l := range []*listener{w.here, w.there} {
		await(w, "the pair to end", func() bool { return len(l.edge.pairs.all()) == 0 })
		await(w, "its backend's count to fall", func() bool { return l.edge.pairsTo(w.backend) == 0 })
		await(w, "its sockets to be closed", func() bool { return w.fleet.Count(l) == 0 })
	}
}

// reserve returns an address that refuses connections.
func reserve(t testing.TB) string { return fmt.Sprint("127.0.0.1:", testkit.Port(t)) }
