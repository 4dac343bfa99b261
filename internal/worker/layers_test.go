//go:build linux

package worker_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relaytls"
	"github.com/tidewater/relay/relayws"
)

// A pile is the layers over TCP. What holds for one must hold for all.
type pile struct{ tls, ws bool }

func eachPile(t *testing.T, test func(*testing.T, pile)) {
	for name, p := range map[string]pile{"tcp": {}, "tls": {tls: true}, "ws": {ws: true}, "wss": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, p)
		})
	}
}

func (p pile) over(ln relay.Listener) relay.Listener {
	if p.tls {
		server, _ := layertest.Configs()
		ln = relaytls.NewListener(ln, server)
	}
	if p.ws {
		ln = relayws.NewListener(ln, relayws.Config{})
	}
	return ln
}

// A peer is a client of a pile.
type peer struct {
	net.Conn
	pile
	tcp *net.TCPConn
}

// greet does the handshakes, for which somebody must have called Accept.
func (p pile) greet(t *testing.T, tcp *net.TCPConn) peer {
	t.Helper()
	_, config := layertest.Configs()
	return p.greetWith(t, tcp, config)
}

func (p pile) greetWith(t *testing.T, tcp *net.TCPConn, config *tls.Config) peer {
	t.Helper()
	check(t, tcp.SetDeadline(inAMinute()))
	c := peer{tcp, p, tcp}
	if p.tls {
		secure := tls.Client(tcp, config)
		check(t, secure.Handshake())
		c.Conn = secure
	}
	if p.ws {
		check(t, write(c, []byte("GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
			"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")))
		for head, next := "", make([]byte, 1); !strings.HasSuffix(head, "\r\n\r\n"); head += string(next) {
			_, err := io.ReadFull(c, next)
			check(t, err)
		}
	}
	return c
}

// connect returns both ends of a new connection.
func (p pile) connect(t *testing.T, f *relaytest.Fleet, ln relay.Listener) (client peer, server relay.Conn) {
	t.Helper()
	accepted := background(func() (err error) { server, err = ln.AcceptConn(); return err })
	client = p.greet(t, f.Dial(ln))
	check(t, <-accepted)
	return client, server
}

// say sends a short message, and returns once it is acknowledged.
func (c peer) say(t *testing.T, message string) {
	t.Helper()
	if c.ws {
		message = string([]byte{0x82, 0x80 | byte(len(message)), 0, 0, 0, 0}) + message
	}
	check(t, write(c, []byte(message)))
	eventually(t, "an acknowledgement", func() (acknowledged bool) {
		control(t, c.tcp, func(fd int) error {
			n, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			acknowledged = n == 0
			return err
		})
		return acknowledged
	})
}

func TestInputOutlivesAFailedWriteAndAMove(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a, b := p.over(f.Listen()), p.over(f.Listen())
		client, server := p.connect(t, f, a)
		client.say(t, "one")
		client.say(t, "two")
		check(t, client.tcp.Close())
		expect(t, server, []byte("on"))
		eventually(t, "a write to fail", func() bool { return write(server, []byte("tick")) != nil })

		h := f.Ask(a)
		wantError(t, readError(server), relay.ErrMoving)
		check(t, server.Handoff([]byte("state")))
		check(t, h.MoveTo(b))
		if server = accept(t, b); string(server.State()) != "state" {
			t.Fatalf("the state is %q", server.State())
		}
		expect(t, server, []byte("etwo"))
	})
}

func TestWhatWasPutBackOutlivesAFailedReadAndAMove(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a := p.over(f.Listen())
		client, server := p.connect(t, f, a)
		client.say(t, "read ahead")
		check(t, errors.Join(client.tcp.SetLinger(0), client.tcp.Close()))
		ahead, err := io.ReadAll(server)
		wantError(t, err, unix.ECONNRESET)

		h := f.Ask(a)
		wantError(t, readError(server), relay.ErrMoving)
		server.Unread(ahead)
		check(t, server.Handoff(nil))
		_ = h.Abort()
		expect(t, accept(t, a), []byte("read ahead"))
	})
}

func TestOnlyCallingAcceptOptsNoLayerIn(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a, b := p.over(f.Listen()), p.over(f.Listen())
		var server net.Conn
		accepted := background(func() (err error) { server, err = a.Accept(); return err })
		client := p.greet(t, dial(t, a.Addr().String()).(*net.TCPConn)) // Dial would start the worker before Accept does
		check(t, <-accepted)
		wantReason(t, f.TryMove(a, b), "has not opted in")
		client.say(t, "still here")
		expect(t, server, []byte("still here"))
	})
}
