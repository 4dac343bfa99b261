package relayws

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytls"
)

// failer is what testing.T and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A bench is a WebSocket listener in memory.
type bench struct {
	relay.Listener
	memory *layertest.Listener
	tls    *tls.Config // the client's; nil without TLS
}

func newBench(t testing.TB, config Config, secure bool) *bench {
	b := &bench{memory: layertest.NewListener()}
	b.Listener = b.memory
	if secure {
		var server *tls.Config
		server, b.tls = layertest.Configs()
		b.tls.CurvePreferences = []tls.CurveID{tls.X25519}
		b.Listener = relaytls.NewListener(b.Listener, server)
	}
	config.Logger = slog.New(slog.DiscardHandler)
	b.Listener = NewListener(b.Listener, config)
	t.Cleanup(func() { _ = b.Close() })
	return b
}

func eachStack(t *testing.T, test func(t *testing.T, secure bool)) {
	t.Run("tcp", func(t *testing.T) { test(t, false) })
	t.Run("tls", func(t *testing.T) { test(t, true) })
}

// dialStream connects as far as the layer under WebSocket.
func (b *bench) dialStream() (net.Conn, *layertest.Client) {
	wire := b.memory.Dial()
	if b.tls != nil {
		return tls.Client(wire, b.tls), wire
	}
	return wire, wire
}

func httpClient(stream net.Conn) *http.Client {
	dial := func(context.Context, string, string) (net.Conn, error) { return stream, nil }
	return &http.Client{Transport: &http.Transport{DialContext: dial}}
}

// upgrade puts a client of coder/websocket on a stream.
func upgrade(t failer, stream net.Conn, path string, options websocket.DialOptions) *websocket.Conn {
	t.Helper()
	options.HTTPClient = httpClient(stream)
	client, _, err := websocket.Dial(context.Background(), "ws://scores.test"+path, &options) //nolint:bodyclose // Dial owns it
	must(t, err)
	client.SetReadLimit(-1)
	return client
}

func (b *bench) accept(t failer) *Conn {
	t.Helper()
	c, err := b.AcceptConn()
	must(t, err)
	return c.(*Conn)
}

const (
	upgradeRequest = "GET /ws HTTP/1.1\r\nHost: scores.test\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\n" +
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
	// The key and its answer are those of RFC 6455, section 1.3.
	upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n"
)

// A pair is a connection whose client sends and reads bare frames.
type pair struct {
	bench  *bench
	server *Conn
	client net.Conn
	wire   *layertest.Client
}

func newPair(t testing.TB, config Config) *pair {
	t.Helper()
	p := &pair{bench: newBench(t, config, false)}
	p.client, p.wire = p.bench.dialStream()
	send(t, p.client, []byte(upgradeRequest))
	p.server = p.bench.accept(t)
	expect(t, p.client, upgradeResponse)
	return p
}

func (p *pair) move(t failer) {
	t.Helper()
	must(t, p.server.Handoff(p.server.State()))
	p.server = p.bench.accept(t)
}

func (p *pair) expectMessage(t failer, wantType MessageType, want string) {
	t.Helper()
	typ, got, err := p.server.ReadMessage()
	if typ != wantType || string(got) != want || err != nil {
		t.Fatalf("ReadMessage = %d, %.32q, %v; want %d, %.32q", typ, got, err, wantType, want)
	}
}

func (p *pair) expectFrame(t failer, op ws.OpCode, payload string) {
	t.Helper()
	header, err := ws.ReadHeader(p.client)
	must(t, err)
	if want := (ws.Header{Fin: true, OpCode: op, Length: int64(len(payload))}); header != want {
		t.Fatalf("the server sent %+v, want %+v with %.32q", header, want, payload)
	}
	expect(t, p.client, payload)
}

// clientFrame has gobwas/ws encode a frame.
func clientFrame(op ws.OpCode, final bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, final, []byte(payload))))
}

func closeBody(status ws.StatusCode, reason string) string {
	return string(ws.NewCloseFrameBody(status, reason))
}

func send(t failer, w io.Writer, parts ...[]byte) {
	t.Helper()
	_, err := w.Write(bytes.Join(parts, nil))
	must(t, err)
}

func expect(t failer, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(r, got)
	must(t, err)
	if string(got) != want {
		t.Fatalf("read %.200q, want %.200q", got, want)
	}
}

func expectError(t failer, r io.Reader, want error) {
	t.Helper()
	if n, err := r.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("Read = %d, %v; want %v", n, err, want)
	}
}

// number is a handler that sends each message back after its number, which is its state.
func number(c relay.Conn) {
	conn, count := c.(*Conn), append(bytes.Clone(c.State()), 0)[0]
	for ; ; count++ {
		typ, message, err := conn.ReadMessage()
		if errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff([]byte{count})
		}
		if err != nil || conn.WriteMessage(typ, numbered(count, message)) != nil {
			return
		}
	}
}

func numbered(count byte, message []byte) []byte { return append([]byte{'0' + count}, message...) }
