package relayws

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytls"
)

func must(t testing.TB, err error) {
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

func (b *bench) accept(t testing.TB) *Conn {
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

func (p *pair) move(t testing.TB) {
	t.Helper()
	must(t, p.server.Handoff(p.server.State()))
	p.server = p.bench.accept(t)
}

func (p *pair) expectMessage(t testing.TB, wantType MessageType, want string) {
	t.Helper()
	typ, got, err := p.server.ReadMessage()
	if typ != wantType || string(got) != want || err != nil {
		t.Fatalf("ReadMessage = %d, %.32q, %v; want %d, %.32q", typ, got, err, wantType, want)
	}
}

func send(t testing.TB, w io.Writer, parts ...[]byte) {
	t.Helper()
	_, err := w.Write(bytes.Join(parts, nil))
	must(t, err)
}

func expect(t testing.TB, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(r, got)
	must(t, err)
	if string(got) != want {
		t.Fatalf("read %.200q, want %.200q", got, want)
	}
}

func expectError(t testing.TB, r io.Reader, want error) {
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

func (p *pair) expectFrame(t testing.TB, op opcode, payload string) {
	t.Helper()
	expect(t, p.client, string(frameHeader(op, true, len(payload))))
	expect(t, p.client, payload)
}

// frameHeader follows RFC 6455, section 5.2, and shares no code with what it tests.
func frameHeader(op opcode, final bool, size int) []byte {
	first := byte(op)
	if final {
		first |= 0x80
	}
	switch {
	case size < 126:
		return []byte{first, byte(size)}
	case size < 1<<16:
		return binary.BigEndian.AppendUint16([]byte{first, 126}, uint16(size))
	}
	return binary.BigEndian.AppendUint64([]byte{first, 127}, uint64(size))
}

func clientFrame(op opcode, final bool, payload string) []byte {
	mask := layertest.Random(4)
	frame := append(frameHeader(op, final, len(payload)), mask...)
	frame[1] |= 0x80
	for i := range len(payload) {
		frame = append(frame, payload[i]^mask[i%4])
	}
	return frame
}

func closeBody(status Status, reason string) string {
	return string([]byte{byte(status >> 8), byte(status)}) + reason
}

func (s *saved) marshal() []byte { return s.appendTo(nil) }
