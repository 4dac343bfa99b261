package datapath

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const patience = 30 * time.Second

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

type counting interface {
	Counters() (map[string]uint64, error)
}

func counters(t testing.TB, c counting) map[string]uint64 {
	t.Helper()
	all, err := c.Counters()
	must(t, err)
	return all
}

func (h *host) serveEcho(addr netip.AddrPort) {
	h.serve(addr, func(c net.Conn) { _, _ = io.Copy(c, c) }) // the client checks the outcome
}

// serve handles one connection.
func (h *host) serve(addr netip.AddrPort, handle func(net.Conn)) {
	var ln net.Listener
	h.Do(func() (err error) {
		ln, err = net.Listen("tcp", addr.String())
		return err
	})
	h.t.Cleanup(func() { ln.Close() })
	go func() {
		if c, err := ln.Accept(); err == nil {
			defer c.Close()
			handle(c)
		}
	}()
}

// retransmitOnlyOnLoss stops TCP from taking delay for loss, as a busy machine
// would make it do: no probes, no SACK, a high threshold and a long timeout.
// A lost segment still has to be sent again, and so still shows.
func (h *host) retransmitOnlyOnLoss() {
	h.Sysctl("net.ipv4.tcp_early_retrans", "0")
	h.Sysctl("net.ipv4.tcp_sack", "0")
	h.Sysctl("net.ipv4.tcp_max_reordering", "10000")
	h.Sysctl("net.ipv4.tcp_reordering", "10000")
	h.IP("route change default via 10.0.1.1 rto_min 10s", "route change default via fd00:1::1 rto_min 10s")
}

func (h *host) dial(f steering.Flow) *net.TCPConn {
	var c net.Conn
	h.Do(func() (err error) {
		d := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(f.Client), Timeout: patience}
		c, err = d.Dial("tcp", f.Service.String())
		return err
	})
	h.t.Cleanup(func() { c.Close() })
	must(h.t, c.SetDeadline(time.Now().Add(patience)))
	return c.(*net.TCPConn)
}

// connectMany makes n connections, from the ports that begin with first's. It returns the gateway's ends.
func (f *fleet) connectMany(first steering.Flow, n uint16) (flows []steering.Flow, sockets []*net.TCPConn) {
	var ln *net.TCPListener
	f.gateway.Do(func() error {
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		l, err := config.Listen(f.gateway.t.Context(), "tcp", first.Service.String())
		ln, _ = l.(*net.TCPListener)
		return err
	})
	defer ln.Close()
	for i := range n {
		flow := steering.NewFlow(netip.AddrPortFrom(first.Client.Addr(), first.Client.Port()+i), first.Service)
		f.client.dial(flow)
		socket, err := ln.AcceptTCP()
		must(f.gateway.t, err)
		f.gateway.t.Cleanup(func() { socket.Close() })
		flows, sockets = append(flows, flow), append(sockets, socket)
	}
	return flows, sockets
}

// echo sends random bytes, calls meanwhile, and checks that they come back.
func echo(t *testing.T, c net.Conn, size int, meanwhile func()) {
	t.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	written := make(chan error, 1)
	go func() {
		_, err := c.Write(sent)
		written <- err
	}()
	meanwhile()
	_, err := io.ReadFull(c, got)
	must(t, err)
	must(t, <-written)
	if !bytes.Equal(got, sent) {
		t.Fatal("other bytes came back than were sent")
	}
}

// echoThroughHold echoes data whose first packets g holds, until the handoff reaches the given phase.
func echoThroughHold(t *testing.T, c net.Conn, g *Gate, outcome steering.Phase) {
	t.Helper()
	before := counters(t, g)["held"]
	g.SetPhase(slot, steering.Holding)
	echo(t, c, 1<<20, func() {
		await(t, "a held packet", func() bool { return counters(t, g)["held"] > before })
		g.SetPhase(slot, outcome)
	})
}

func retransmissions(t testing.TB, c *net.TCPConn) (n uint32) {
	raw, err := c.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		must(t, err)
		n = info.Total_retrans
	}))
	return n
}

func wantNoDrops(t *testing.T, nodes ...counting) {
	t.Helper()
	for i, node := range nodes {
		for name, n := range counters(t, node) {
			if n > 0 && strings.HasPrefix(name, "drop_") {
				t.Errorf("node %d: %s = %d", i, name, n)
			}
		}
	}
}

const slot steering.Slot = 300

var inHandoff = steering.Route{Kind: steering.InHandoff, Epoch: 2, Slot: slot}

func TestBulkDataSurvivesHoldsAndForwarding(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.retransmitOnlyOnLoss()
		// TCP drops a segment that is overtaken by a whole window, and resends after an overtaken ACK.
		// Either would look like a loss of ours.
		f.router.KeepOrder("port1")
		f.router.KeepOrder("port4")
		f.peerHost.serveEcho(flow.Service)
		f.gate.SetRecord(slot, steering.Record{Phase: steering.Committed, Peer: steering.Peer{Addr: peerAddr, Incarnation: 7}})
		f.peer.SetRecord(slot, steering.Record{Phase: steering.Active})
		routeAll(f.gate, inHandoff)
		routeAll(f.peer, inHandoff)

		c := f.client.dial(flow)
		before := retransmissions(t, c) // the first timeout is not ours to set
		echo(t, c, 16<<20, func() {})
		for range 5 {
			echoThroughHold(t, c, f.gate, steering.Committed)
			echoThroughHold(t, c, f.peer, steering.Active)
		}
		f.front.Steer(layout.Bucket(flow), peerAddr, 2)
		echo(t, c, 16<<20, func() {})
		echoThroughHold(t, c, f.peer, steering.Aborted)

		// An ACK that is overtaken can lower the client's threshold again. What it then
		// resends arrives twice, which a segment that was lost does not.
		if resent, twice := int(retransmissions(t, c)-before), f.peerHost.repeatedSegments(); resent != twice {
			t.Errorf("the client retransmitted %d segments, and %d arrived twice", resent, twice)
		}
		wantNoDrops(t, f.front, f.gate, f.peer)
	})
}

func TestTooBigReachesTheSocket(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.router.IP("route add 10.0.1.2 dev port1 mtu lock 1300", "route add fd00:1::2 dev port1 mtu lock 1300")
		f.gateway.serveEcho(flow.Service)
		echo(t, f.client.dial(flow), 1<<20, func() {})

		route := f.gateway.Run("ip", "route", "get", flow.Client.Addr().String(), "from", flow.Service.Addr().String())
		if !strings.Contains(route, "mtu 1300") {
			t.Errorf("the gateway did not learn the path's MTU: %s", route)
		}
	})
}

func TestHandshakesTellCookiesApart(t *testing.T) {
	for setting, wantCookie := range map[string]bool{"0": false, "2": true} {
		eachFamily(t, func(t *testing.T, flow steering.Flow) {
			f := newFleet(t)
			f.gateway.Sysctl("net.ipv4.tcp_syncookies", setting)
			f.gateway.serveEcho(flow.Service)
			f.client.dial(flow)

			notes := 0
			lost := f.gate.Handshakes(func(got steering.Flow, cookie bool, _ time.Duration) {
				notes++
				if got != flow || cookie != wantCookie {
					t.Errorf("noted %v with cookie=%v, want %v with cookie=%v", got, cookie, flow, wantCookie)
				}
			})
			if notes == 0 || lost {
				t.Errorf("%d notes, lost=%v", notes, lost)
			}
		})
	}
}

func TestTrafficOutlivesTheProcess(t *testing.T) {
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c := f.client.dial(flow4)

	must(t, f.front.Close())
	must(t, f.gate.Close())
	echo(t, c, 1<<20, func() {})

	gate := f.gateway.openGate()
	echo(t, c, 1<<20, func() {})
	gate.SetRecord(slot, steering.Record{Phase: steering.Aborted})
	routeAll(gate, inHandoff)
	echoThroughHold(t, c, gate, steering.Aborted)
}
