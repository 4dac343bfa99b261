package e2e

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestAWorkerCanHurtOnlyItsOwnService(t *testing.T) {
	f := startOnOne(t, 7101, 7103, 7105, 7109, 7110) // connections are made there before any Hello
	clients := crowd.Gather(t, f.Fleet, 50)
	for _, attack := range []struct {
		name string
		run  func(fleet)
	}{
		{"a port without proof", claimWithoutProof},
		{"a port with false proof", claimWithFalseProof},
		{"a port that is in use on another address", claimOnAnotherAddress},
		{"a link that was there before the service", claimEarly},
		{"suspending a socket of another service", suspendForeignSockets},
		{"suspending with a forged ticket", suspendWithForgedTicket},
		{"suspending a socket that was never frozen", suspendRunningSocket},
		{"links without end", openManyLinks},
		{"reporting the sockets of another service", reportForeignSockets},
	} {
		t.Run(attack.name, func(t *testing.T) { attack.run(fleet{f.Fleet, t}) })
		clients.Check()
	}
	if p := f.operate("drain", "gw1"); p.Moved != 50 {
		t.Fatalf("the drain: %+v", p)
	}
	f.powerOff("gw1")
	clients.Check()
}

func (f fleet) vips(port uint16) (v4, v6 netip.AddrPort) {
	status := f.MustStatus()
	return netip.AddrPortFrom(status.VIP4, port), netip.AddrPortFrom(status.VIP6, port)
}

func claimWithoutProof(f fleet) {
	f.intrude(mallory).hello(7000, nil).isRejected("port 7000 belongs to user")
}

func claimWithFalseProof(f fleet) {
	f.intrude(mallory).hello(7000, f.listenAs(mallory, "gw1", ":7100")).isRejected("listens on port 7100, not 7000")
	f.intrude(mallory).hello(7000, f.listenAs(mallory, "client1", ":7000")).isRejected("network namespace")

	var udp *net.UDPConn
	f.as(mallory, "gw1", func() (err error) { udp, err = net.ListenUDP("udp", &net.UDPAddr{Port: 7000}); return err })
	defer udp.Close()
	f.intrude(mallory).hello(7000, udp).isRejected("not a listening TCP socket")
}

func claimOnAnotherAddress(f fleet) {
	v4, v6 := f.vips(7101)
	hers, his := f.listenAs(alice, "gw1", v4.String()), f.listenAs(mallory, "gw1", v6.String())
	client := crowd.Dial(f.t, f.Fleet, v4)
	server := f.acceptAs(alice, hers)
	if !f.intrude(alice).hello(7101, hers).say(nil, "opened {socket: %d, client: '%v', service: '%v'}", cookie(server), client.LocalAddr(), v4).wasHeard() {
		f.t.Fatal("the port's first user was rejected")
	}
	// Her link has gone, but not her connection.
	f.intrude(mallory).hello(7101, his).isRejected("belongs to user 40001")
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	f.intrude(mallory).hello(7101, his).isRejected("belongs to user 40001")

	client.Close()
	server.Close()
	eventually(f.t, "the port was free for another user", func() bool { return f.intrude(mallory).hello(7101, his).wasHeard() })
}

func claimEarly(f fleet) {
	v4, _ := f.vips(7102)
	eventually(f.t, "the workers were back", func() bool { return f.gateway("gw1").Connections == 50 })
	early := f.intrude(mallory).hello(7102, nil).say(nil, "opened {socket: 1, client: '198.19.1.1:1', service: '%v'}", v4)
	eventually(f.t, "the early link was heard", func() bool { return f.gateway("gw1").Connections == 51 })
	f.intrude(alice).hello(7102, f.listenAs(alice, "gw1", ":7102"))
	eventually(f.t, "its report was forgotten", func() bool { return f.gateway("gw1").Connections == 50 })
	if early.wasHeard() {
		f.t.Fatal("the early link outlived the service's arrival")
	}
}

// ownConnection gives mallory a listener on port, and a connection to it.
func (f fleet) ownConnection(port uint16) (ln *net.TCPListener, client, server *net.TCPConn) {
	v4, _ := f.vips(port)
	ln, client = f.listenAs(mallory, "gw1", v4.String()), crowd.Dial(f.t, f.Fleet, v4)
	return ln, client, f.acceptAs(mallory, ln)
}

func suspendForeignSockets(f fleet) {
	_, client, server := f.ownConnection(7103)
	ln := f.listenAs(mallory, "gw1", ":7104")
	suspend := func(c *net.TCPConn, name uint64) intruder {
		return f.intrude(mallory).hello(7104, ln).say(c, "suspended {handoff: 1, socket: %d}", name)
	}
	suspend(server, cookie(server)).isRejected("not a connection of the worker's service")
	suspend(server, cookie(client)).isRejected("not the socket that it names")
	suspend(client, cookie(client)).isRejected("network namespace")
}

func suspendWithForgedTicket(f fleet) {
	ln, _, server := f.ownConnection(7105)
	f.intrude(mallory).hello(7105, ln).
		say(server, `suspended {handoff: 1, socket: %d, ticket: "\x08\x01%032d"}`, cookie(server), 0).
		isRejected("the ticket was not issued")
}

func openManyLinks(f fleet) {
	before := f.gateway("gw1")
	for range min(workerlink.DescriptorLimit()/8, 4096) + 88 {
		f.intrude(mallory).hello(7106, nil)
	}
	eventually(f.t, "the links past its share were refused", func() bool {
		return f.gateway("gw1").Counters["refused_links"] >= before.Counters["refused_links"]+88
	})
	if !f.intrude(alice).hello(7107, nil).wasHeard() {
		f.t.Fatal("another user could not get a link")
	}
}

// Thawing would hand the socket a forged segment.
func suspendRunningSocket(f fleet) {
	ln, _, server := f.ownConnection(7109)
	segments := func() uint32 {
		return must(unix.GetsockoptTCPInfo(descriptor(server), unix.SOL_TCP, unix.TCP_INFO)).Segs_in
	}
	before := segments()
	m, _, err := f.intrude(mallory).hello(7109, ln).say(server, "suspended {handoff: 1, socket: %d}", cookie(server)).Receive()
	if m.GetResume() == nil || segments() != before {
		f.t.Fatalf("got %v, %v and %d segments; want its socket back, untouched", m, err, segments()-before)
	}
}

// The thief gets in first with the cookie and the flow of another user's connection.
func reportForeignSockets(f fleet) {
	const opened = "opened {socket: %d, client: '%v', service: '%v'}"
	hers, _ := f.vips(7110)
	his, _ := f.vips(7108)
	ln := f.listenAs(alice, "gw1", hers.String())
	client := crowd.Dial(f.t, f.Fleet, hers)
	server := f.acceptAs(alice, ln)

	thief := f.intrude(mallory).hello(7108, f.listenAs(mallory, "gw1", his.String()))
	thief.say(nil, opened, cookie(server), client.LocalAddr(), his).say(nil, opened, 1, client.LocalAddr(), hers)
	eventually(f.t, "the foreign flow was dropped", func() bool { return f.gateway("gw1").Counters["drop_reports"] == 1 })
	f.intrude(alice).hello(7110, ln).say(nil, opened, cookie(server), client.LocalAddr(), hers)
	eventually(f.t, "her socket had a place beside his lie", func() bool { return f.gateway("gw1").Connections == 52 })

	if !thief.say(nil, "closed {socket: %d}", cookie(server)).wasHeard() {
		f.t.Fatal("the thief was not heard out")
	}
	eventually(f.t, "only his lie was forgotten", func() bool { return f.gateway("gw1").Connections == 51 })
}
