package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/edge/header"
	"github.com/tidewater/relay/proxy/edge/pool"
)

type addressed struct {
	net.Conn
	from, to string
}

func (a addressed) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(a.from))
}
func (a addressed) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(a.to))
}

func headerFor(client peer) []byte {
	return header.For(addressed{from: client.LocalAddr().String(), to: client.RemoteAddr().String()}, header.TLS{})
}

func TestTheHeaderIsThatOfVersion2(t *testing.T) {
	const start, zeros = "\x0d\x0a\x0d\x0a\x00\x0d\x0a\x51\x55\x49\x54\x0a\x21", "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	for client, want := range map[addressed]string{
		{from: "1.2.3.4:258", to: "5.6.7.8:443"}:     start + "\x11\x00\x0c\x01\x02\x03\x04\x05\x06\x07\x08\x01\x02\x01\xbb",
		{from: "[fd00::1]:258", to: "[fc00::2]:443"}: start + "\x21\x00\x24\xfd" + zeros + "\x01\xfc" + zeros + "\x02\x01\x02\x01\xbb",
	} {
		if got := string(header.For(client, header.TLS{})); got != want {
			t.Errorf("got %x, want %x", got, want)
		}
	}
}

func TestAClientThatMovesAsItArrivesGetsOneLegAndOneHeader(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.ProxyProtocol = true
	w.start()
	for range 20 {
		client := w.dial()
		send(t, client, []byte("first"))
		w.move()
		backend := w.accept()
		expect(t, backend, append(headerFor(client), "first"...))
		carries(t, client, backend)
	}
}

func TestTheBackendGetsTheHeaderAndThenTLSWithTheClientsProtocol(t *testing.T) {
	w := newWorld(t, kind{tls.VersionTLS13, tls.VersionTLS13})
	w.route.ProxyProtocol, w.route.TLS.NextProtos = true, []string{"h2", "mqtt"}
	w.cert.Client.NextProtos, w.cert.Server.NextProtos = []string{"mqtt"}, []string{"h2", "mqtt"}
	client := w.start().dial()
	tcp, err := w.backend.AcceptTCP()
	check(t, err)
	expect(t, tcp, header.For(addressed{from: client.LocalAddr().String(), to: client.RemoteAddr().String()},
		header.TLS{Version: tls.VersionTLS13, ServerName: "edge.test", Protocol: "mqtt"}))
	if got := w.greet(tcp, true, tls.Server, w.cert.Server).stream.(*tls.Conn).ConnectionState().NegotiatedProtocol; got != "mqtt" {
		t.Fatalf("it was offered %q", got)
	}
}

func TestABackendWithTheWrongCertificateGetsNothing(t *testing.T) {
	w := newWorld(t, kind{backend: tls.VersionTLS13})
	w.backendTLS.ServerName = "another.test"
	client := w.start().dial()
	tcp, err := w.backend.AcceptTCP()
	check(t, err)
	defer tcp.Close()
	if tls.Server(tcp, w.cert.Server).Handshake() == nil {
		t.Fatal("the edge accepted it")
	}
	expectEnd(t, client, syscall.ECONNRESET)
}

func TestAFailedDialIsTriedAtTheNextBackend(t *testing.T) {
	w := newWorld(t, kind{})
	refusing := reserve(t)
	w.route.Backends = poolOf(refusing, w.backend.Addr().String()).Backends
	w.start()
	for range 4 {
		carries(t, w.dial(), w.accept())
	}
}

func TestANewClientGoesToTheBackendWithTheFewestEvenIfTheyMovedHere(t *testing.T) {
	w := newWorld(t, kind{}).start()
	var pairs [][2]peer
	for range 3 {
		pairs = append(pairs, [2]peer{w.dial(), w.accept()})
	}
	w.move()
	w.backend = listen(t)
	w.route.Backends = append(w.route.Backends, pool.Entry{Address: w.backend.Addr().String()})
	check(t, w.here.edge.Apply([]Route{w.route}))
	for _, p := range pairs {
		carries(t, p[0], p[1])
	}
	for range 3 {
		carries(t, w.dial(), w.accept())
	}
}

func TestAReloadThatFailsChangesNothing(t *testing.T) {
	w := newWorld(t, kind{}).start()
	w.here.edge.listen = func(string, string) (relay.Listener, error) { return nil, errors.New("in use") }
	elsewhere := Route{Listen: w.route.Listen, Settings: poolOf(listen(t).Addr().String())}
	secure := elsewhere
	secure.TLS = w.cert.Server
	for _, routes := range [][]Route{{elsewhere, {Listen: "another"}}, {secure}} {
		if w.here.edge.Apply(routes) == nil {
			t.Fatal("it was applied")
		}
		carries(t, w.dial(), w.accept())
	}
}

func TestARemovedListenerKeepsItsPairsMovableAndTakesNoMore(t *testing.T) {
	w := newWorld(t, kind{client: tls.VersionTLS13}).start()
	client, backend := w.dial(), w.accept()
	check(t, errors.Join(w.here.edge.Apply(nil), w.there.edge.Apply(nil)))
	w.move()
	carries(t, client, backend)
	expectEnd(t, w.dial(), syscall.ECONNRESET)
	check(t, w.here.edge.Apply([]Route{w.route}))
	carries(t, w.dial(), w.accept())
}

func TestPairsThatNobodyTakesAreResetAtTheStop(t *testing.T) {
	w := newWorld(t, kind{})
	e := New(relay.ListenConfig{Agent: t.TempDir() + "/none"}.Listen)
	w.route.Listen = "127.0.0.1:0"
	check(t, e.Apply([]Route{w.route}))
	tcp, err := net.DialTCP("tcp", nil, e.listeners[w.route.Listen].Addr().(*net.TCPAddr))
	check(t, err)
	defer tcp.Close()
	client, backend := w.greet(tcp, false, nil, nil), w.accept()
	carries(t, client, backend)
	over, cancel := context.WithCancel(t.Context())
	if cancel(); e.Stop(over) == nil {
		t.Fatal("it reported no loss")
	}
	expectEnd(t, client, syscall.ECONNRESET)
	expectEnd(t, backend, syscall.ECONNRESET)
}
