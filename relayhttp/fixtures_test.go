package relayhttp_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relaytls"
)

// A site is one handler on two workers. Its clients are on the first of them.
type site struct {
	*relaytest.Fleet
	t       *testing.T
	workers [2]relay.Listener
	tls     *tls.Config // the client's; nil without TLS
}

func newSite(t *testing.T, secure bool, handler http.Handler, options ...relayhttp.Option) *site {
	return newSiteWith(t, secure, relay.ListenConfig{}, nil, &http.Server{Handler: handler}, options...)
}

// newSiteWith shares server between the workers, as between two ports. wrap may be nil.
func newSiteWith(t *testing.T, secure bool, listen relay.ListenConfig, wrap func(relay.Listener) relay.Listener, server *http.Server, options ...relayhttp.Option) *site {
	s := &site{Fleet: relaytest.New(t), t: t}
	config, client := layertest.Configs()
	config.NextProtos = []string{"h2", "http/1.1"}
	for i := range s.workers {
		ln := s.ListenWith(listen)
		if secure {
			ln, s.tls = relaytls.NewListener(ln, config), client
		}
		if wrap != nil {
			ln = wrap(ln)
		}
		s.workers[i] = ln
		go func() { _ = relayhttp.Serve(server, ln, options...) }()
	}
	return s
}

func eachStack(t *testing.T, test func(t *testing.T, secure bool)) {
	t.Run("tcp", func(t *testing.T) { test(t, false) })
	t.Run("tls", func(t *testing.T) { test(t, true) })
}

func (s *site) move() {
	s.t.Helper()
	s.Move(s.workers[0], s.workers[1])
	s.workers[0], s.workers[1] = s.workers[1], s.workers[0]
}

func (s *site) expectToStay(reason string) {
	s.t.Helper()
	if err := s.TryMove(s.workers[0], s.workers[1]); err == nil || !strings.Contains(err.Error(), reason) {
		s.t.Fatalf("TryMove: %v, want %q", err, reason)
	}
}

// A client speaks HTTP/1 by hand.
type client struct {
	net.Conn
	t *testing.T
	r *bufio.Reader
}

func (s *site) dial() client {
	var c net.Conn = s.Dial(s.workers[0])
	must(s.t, c.SetDeadline(time.Now().Add(time.Minute)))
	if s.tls != nil {
		secure := tls.Client(c, s.tls)
		must(s.t, secure.Handshake())
		c = secure
	}
	return client{c, s.t, bufio.NewReader(c)}
}

func (c client) send(text string) {
	c.t.Helper()
	_, err := fmt.Fprint(c, text)
	must(c.t, err)
}

func (c client) response() io.Reader {
	c.t.Helper()
	response, err := http.ReadResponse(c.r, nil) //nolint:bodyclose // the connection ends with the test
	must(c.t, err)
	return response.Body
}

func (c client) expect(want string) {
	c.t.Helper()
	if got, err := io.ReadAll(c.response()); string(got) != want || err != nil {
		c.t.Fatalf("got %q, %v; want %q", got, err, want)
	}
}

func expectText(t *testing.T, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(r, got); string(got) != want || err != nil {
		t.Fatalf("got %q, %v; want %q", got, err, want)
	}
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\n" }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
