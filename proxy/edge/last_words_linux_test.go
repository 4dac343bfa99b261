package edge

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/edge/header"
)

// sayAndReset resets the connection once the edge has acknowledged the words.
func sayAndReset(t testing.TB, p peer, words string) {
	send(t, p, []byte(words))
	raw, err := p.tcp.SyscallConn()
	check(t, err)
	await(t, "the acknowledgement", func() bool {
		unacknowledged := 0
		check(t, raw.Control(func(fd uintptr) { unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
		return unacknowledged == 0
	})
	p.reset()
}

// A lateClient lets a test act between the dial and the header, which is made of its addresses.
type lateClient struct {
	relay.Conn
	first func()
}

func (c lateClient) NetConn() relay.Conn { return c.Conn }

func (c lateClient) RemoteAddr() net.Addr {
	c.first()
	return c.Conn.RemoteAddr()
}

func TestABackendThatSpeaksAndResetsBeforeTheHeaderIsHeard(t *testing.T) {
	for words, kept := range map[string]bool{"421 too busy": true, "": false} {
		w := newWorld(t, kind{})
		w.route.ProxyProtocol = true
		ln := w.fleet.ListenWith(Listening)
		w.fleet.Dial(ln)
		client, err := ln.AcceptConn()
		check(t, err)
		r := new(Edge).start(w.route).rules[0]
		search := r.pool.Search(addrOf(client).Addr())
		attempt, _ := search.Next()
		leg, err := dial(lateClient{client, func() {
			sayAndReset(t, w.accept(), words)
			await(t, "the reset", func() bool { return hasEnded(t, relay.Legs(client)[0]) })
		}}, func() (none header.TLS) { return none }, attempt)
		if (err == nil) != kept {
			t.Fatalf("after %q, the dial returns %v", words, err)
		} else if kept {
			expect(t, leg, []byte(words))
			expectEnd(t, leg, syscall.ECONNRESET)
		}
		check(t, client.Close())
	}
}

func hasEnded(t testing.TB, c relay.Conn) (ended bool) {
	raw, err := c.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
		ended = err == nil && info.State == unix.BPF_TCP_CLOSE
	}))
	return ended
}

// The reset races with the dial from the host, with the header and with the pair's first read.
func TestLastWordsThatComeAtOnceArePassedOn(t *testing.T) {
	for _, header := range []bool{false, true} {
		w := newWorld(t, kind{})
		w.route.Listen, w.route.ProxyProtocol = "127.0.0.1:0", header
		e := aloneEdge(t)
		check(t, e.Apply([]Route{w.route}))
		for range 100 {
			client := w.dialAt(e.listeners[w.route.Listen].Addr())
			sayAndReset(t, w.accept(), "421 too busy")
			expect(t, client, []byte("421 too busy"))
			expectEnd(t, client, syscall.ECONNRESET)

			client = w.dialAt(e.listeners[w.route.Listen].Addr())
			want := []byte("quit")
			if header {
				want = append(headerFor(client), want...)
			}
			sayAndReset(t, client, "quit")
			backend := w.accept()
			expect(t, backend, want)
			expectEnd(t, backend, syscall.ECONNRESET)
		}
	}
}
