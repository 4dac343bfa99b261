package edge

import (
	"crypto/tls"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

// A namedWorld also passes mqtt.test through, to a broker.
type namedWorld struct {
	*world
	broker *net.TCPListener
	own    testcert.Cert // the broker's
}

func eachNamedWorld(t *testing.T, test func(*testing.T, namedWorld)) {
	for name, k := range map[string]kind{"with cert": {client: tls.VersionTLS13}, "without": {}} {
		t.Run(name, func(t *testing.T) {
			w := namedWorld{newWorld(t, k), listen(t), testcert.New(t, "mqtt.test")}
			w.route.Rules = []Rule{{Match: Match{SNI: "mqtt.test"}, Passthrough: true, Settings: poolOf(w.broker.Addr().String())}}
			w.route.Rules[0].ProxyProtocol = true
			w.start()
			test(t, w)
		})
	}
}

// A halting client stops after each piece of its first write.
type halting struct {
	net.Conn
	pieces []int
	halt   func()
}

func (h *halting) Write(p []byte) (written int, _ error) {
	for ; len(h.pieces) > 0; h.pieces = h.pieces[1:] {
		n, _ := h.Conn.Write(p[written : written+h.pieces[0]])
		written += n
		h.halt()
	}
	n, err := h.Conn.Write(p[written:])
	return written + n, err
}

// connect shakes hands with whoever has that certificate, and returns the client and the backend. It moves after each piece of the hello.
func (w namedWorld) connect(t *testing.T, cert testcert.Cert, pieces ...int) (client, backend peer) {
	tcp := w.fleet.Dial(w.here)
	check(t, tcp.SetDeadline(time.Now().Add(patience)))
	c := tls.Client(&halting{tcp, pieces, func() {
		await(t, "the edge to have the client", func() bool { return w.fleet.Count(w.here) > 0 })
		if w.move(); w.fleet.Count(w.there) > 0 {
			t.Error("a connection has not moved")
		}
	}}, cert.Client)
	shaken := make(chan error, 1)
	go func() { shaken <- c.Handshake() }()
	if cert == w.own {
		leg, err := w.broker.AcceptTCP()
		check(t, err)
		if got := fieldsOfHeader(t, leg); got != "\x02\x00\x09mqtt.test" {
			t.Errorf("the header has %q", got)
		}
		backend = w.greet(leg, true, tls.Server, cert.Server)
	} else {
		backend = w.greet(w.accept().tcp, w.route.TLS == nil, tls.Server, cert.Server)
	}
	check(t, <-shaken)
	return peer{c, tcp}, backend
}

func TestOnePortRoutesByNameAndAHelloMovesAtAnyPoint(t *testing.T) {
	eachNamedWorld(t, func(t *testing.T, w namedWorld) {
		for _, pieces := range [][]int{nil, {0, 1, 3, 1, 100, 1000}} {
			for _, cert := range []testcert.Cert{w.own, w.cert} {
				client, backend := w.connect(t, cert, pieces...)
				for range 2 {
					carries(t, client, backend)
					carries(t, backend, client)
					w.move()
				}
				client.reset()
				await(t, "the pair to end", func() bool { return w.fleet.Count(w.here) == 0 })
			}
		}
	})
}

func TestWhatIsNoHelloGoesToTheListenersBackendOnlyIfThatEndsNoTLS(t *testing.T) {
	eachNamedWorld(t, func(t *testing.T, w namedWorld) {
		for _, words := range []string{"GET / HTTP/1.1\r\n\r\n", "\x16\x03\x01"} {
			client := w.greet(w.fleet.Dial(w.here), false, nil, nil)
			send(t, client, []byte(words))
			if check(t, client.CloseWrite()); w.route.TLS == nil {
				backend := w.accept()
				expect(t, backend, []byte(words))
				expectEnd(t, backend, io.EOF)
			} else if _, _ = io.ReadAll(client); w.here.edge.pairsTo(w.backend) > 0 {
				t.Error("it has a backend")
			}
		}
	})
}

// As after a reload between the two readings of a hello, or a move to an edge with other routes.
func TestNoClientReachesABackendOfTheOtherKind(t *testing.T) {
	passed, ended := &rule{Rule: Rule{Match: Match{SNI: "*.test"}, Passthrough: true}}, new(rule)
	r := &route{Route: Route{TLS: new(tls.Config)}, rules: []*rule{{Rule: Rule{Match: Match{SNI: "chat.test", Path: "/ws"}}}, passed, ended}}
	if r.passingRule("MQTT.test.") != passed || r.passingRule("chat.test") != nil || r.passingRule("other") != nil || r.passingRule("") != nil {
		t.Error("the wrong clients are passed through")
	}
	if r.ruleFor(Match{SNI: "chat.test", Path: "/"}) != ended {
		t.Error("plain text goes to a backend that expects TLS")
	}
}

func TestListenersShareAPortAndMayHaveNoBackendsYet(t *testing.T) {
	w, e, other := newWorld(t, kind{client: tls.VersionTLS13}), aloneEdge(t), listen(t)
	_, port, _ := net.SplitHostPort(w.backend.Addr().String()) // which keeps others off it
	w.route.Listen = "127.0.35.2:" + port
	plain := Route{Listen: "127.0.35.3:" + port}
	check(t, e.Apply([]Route{w.route, plain}))
	if early, err := net.Dial("tcp", plain.Listen); err == nil {
		expectEnd(t, early, syscall.ECONNRESET)
	}
	plain.Settings = poolOf(other.Addr().String())
	check(t, e.Apply([]Route{w.route, plain}))
	carries(t, w.greet(w.dialAt(e.listeners[w.route.Listen].Addr()).tcp, true, tls.Client, w.cert.Client), w.accept())
	check(t, e.Apply([]Route{plain}))
	client := w.dialAt(e.listeners[plain.Listen].Addr())
	leg, err := other.AcceptTCP()
	check(t, err)
	carries(t, client, w.greet(leg, false, nil, nil))
}
