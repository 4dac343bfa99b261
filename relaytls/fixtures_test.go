package relaytls

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A variant is a version and a suite that the client of crypto/tls can be made
// to choose. It cannot be told which suite of TLS 1.3 to use: see openssl_test.go.
type variant struct {
	name           string
	version, suite uint16
}

var (
	tls13    = variant{"1.3", tls.VersionTLS13, 0}
	tls12    = variant{"1.2-aes128", tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}
	variants = []variant{
		tls13, tls12,
		{"1.2-aes256", tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384},
		{"1.2-chacha20", tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256},
	}
)

func (v variant) configs() (server, client *tls.Config) {
	server, client = layertest.Configs()
	client.MaxVersion, client.CipherSuites = v.version, []uint16{v.suite}
	client.CurvePreferences = []tls.CurveID{tls.X25519}
	client.DynamicRecordSizingDisabled = true
	return server, client
}

func eachVariant(t *testing.T, test func(*testing.T, variant)) {
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) { test(t, v) })
	}
}

// A bench is a TLS listener in memory.
type bench struct {
	relay.Listener
	memory *layertest.Listener
}

func newBench(t testing.TB, config *tls.Config, options ...Option) *bench {
	memory := layertest.NewListener()
	options = append([]Option{WithLogger(slog.New(slog.DiscardHandler))}, options...)
	b := &bench{NewListener(memory, config, options...), memory}
	t.Cleanup(func() { _ = b.Close() })
	return b
}

// shiftBench is a bench that layertest.Shift serves.
func shiftBench(t testing.TB, config *tls.Config, options ...Option) *bench {
	b := newBench(t, config, options...)
	layertest.Serve(t, b, layertest.Shift)
	return b
}

func (b *bench) dial(config *tls.Config) (*tls.Conn, *layertest.Client) {
	wire := b.memory.Dial()
	return tls.Client(wire, config), wire
}

func (b *bench) accept(t testing.TB) *Conn {
	t.Helper()
	c, err := b.AcceptConn()
	must(t, err)
	return c.(*Conn)
}

// A pair is a connection with both of its ends in the test's hands.
type pair struct {
	bench  *bench
	server *Conn
	client *tls.Conn
	wire   *layertest.Client
}

func (b *bench) connect(t testing.TB, config *tls.Config) *pair {
	t.Helper()
	p := &pair{bench: b}
	p.client, p.wire = b.dial(config)
	handshake := make(chan error)
	go func() {
		err := p.client.Handshake()
		if err != nil {
			_ = b.Close()
		}
		handshake <- err
	}()
	server, err := b.AcceptConn()
	must(t, errors.Join(<-handshake, err))
	p.server = server.(*Conn)
	return p
}

func newPair(t testing.TB, v variant) *pair {
	server, client := v.configs()
	return newBench(t, server).connect(t, client)
}

func (p *pair) move(t testing.TB) {
	t.Helper()
	must(t, p.server.Handoff(p.server.State()))
	p.server = p.bench.accept(t)
}

// exchange checks that data passes both ways.
func (p *pair) exchange(t testing.TB) {
	t.Helper()
	send(t, p.client, []byte("ping"))
	expect(t, p.server, []byte("ping"))
	send(t, p.server, []byte("pong"))
	expect(t, p.client, []byte("pong"))
}

// forger returns what the client would seal its next record with, for records
// that crypto/tls would never send.
func (p *pair) forger(t testing.TB) *direction {
	t.Helper()
	d, err := newDirection(p.server.in.suite, p.server.in.keys, p.server.in.seq)
	must(t, err)
	return d
}

func send(t testing.TB, w io.Writer, p []byte) {
	t.Helper()
	_, err := w.Write(p)
	must(t, err)
}

func expect(t testing.TB, r io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(r, got)
	must(t, err)
	if !bytes.Equal(got, want) {
		t.Fatalf("read %.32q, want %.32q (%d bytes)", got, want, len(want))
	}
}

func expectError(t testing.TB, r io.Reader, want error) {
	t.Helper()
	if n, err := r.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("Read = %d, %v; want %v", n, err, want)
	}
}

func (s *saved) marshal() []byte { return s.appendTo(nil) }

func unmarshal(own []byte) (*saved, error) {
	s := new(saved)
	return s, s.unmarshal(own)
}

func newDirection(s *suite, k keys, seq uint64) (*direction, error) {
	return &direction{suite: s, keys: k, seq: seq}, s.available()
}
