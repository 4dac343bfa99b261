package e2e

import (
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/test/crowd"
)

func TestAWorkerCanHurtOnlyItsOwnService(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 50)
	for _, attack := range []struct {
		name string
		run  func(fleet)
	}{
		{"a port without proof", claimWithoutProof},
		{"a port with false proof", claimWithFalseProof},
		{"a port that is in use on another address", claimOnAnotherAddress},
		{"a link that was there before the service", claimEarly},
		{"parking a socket of another service", parkForeignSockets},
		{"parking with a forged ticket", parkWithForgedTicket},
		{"links without end", openManyLinks},
		{"reporting the sockets of another service", reportForeignSockets},
	} {
		t.Run(attack.name, func(t *testing.T) { attack.run(fleet{f.Fleet, t}) })
		clients.Check()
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
	f.t.Cleanup(func() { client.Close() })
	return ln, client, f.acceptAs(mallory, ln)
}

func parkForeignSockets(f fleet) {
	_, client, server := f.ownConnection(7103)
	ln := f.listenAs(mallory, "gw1", ":7104")
	park := func(c *net.TCPConn, name uint64) intruder {
		return f.intrude(mallory).hello(7104, ln).say(c, "parked {handoff: 1, socket: %d}", name)
	}
	park(server, cookie(server)).isRejected("not a connection of the worker's service")
	park(server, cookie(client)).isRejected("not the socket that it names")
	park(client, cookie(client)).isRejected("network namespace")
}

func parkWithForgedTicket(f fleet) {
	ln, _, server := f.ownConnection(7105)
	f.intrude(mallory).hello(7105, ln).
		say(server, `parked {handoff: 1, socket: %d, ticket: "\x08\x01%032d"}`, cookie(server), 0).
		isRejected("the ticket was not issued")
}

func openManyLinks(f fleet) {
	before := f.gateway("gw1")
	for range 600 {
		f.intrude(mallory).hello(7106, nil)
	}
	eventually(f.t, "all but 512 links were refused", func() bool {
		return f.gateway("gw1").Counters["refused_links"] >= before.Counters["refused_links"]+600-512
	})
	if !f.intrude(alice).hello(7107, nil).wasHeard() {
		f.t.Fatal("another user could not get a link")
	}
}

// The intruder reports the flow of a connection that has yet to be made, and
// the cookies that the next sockets are likely to get.
func reportForeignSockets(f fleet) {
	const guesses = 20000
	ln := f.listenAs(mallory, "gw1", ":7108")
	own, _ := f.vips(7108)
	echo, _ := f.vips(7000)
	thief := f.intrude(mallory).hello(7108, ln).say(nil, "ready {}")
	victim := crowd.Dial(f.t, f.Fleet, echo)
	for i := range uint64(guesses) {
		guess := cookie(ln) - guesses/2 + i
		thief.say(nil, "opened {socket: %d, client: '198.19.1.1:%d', service: '%v'}", guess, i+1, own)
	}
	thief.say(nil, "opened {socket: 1, client: '%v', service: '%v'}", victim.LocalAddr(), echo)
	eventually(f.t, "the foreign flow was dropped", func() bool { return f.gateway("gw1").Counters["drop_reports"] == 1 })

	later := crowd.Gather(f.t, f.Fleet, 50)
	eventually(f.t, "every real socket had its place", func() bool { return f.gateway("gw1").Connections == guesses+101 })
	check(f.t, thief.Close())
	eventually(f.t, "the lies were forgotten", func() bool { return f.gateway("gw1").Connections == 101 })
	if p := f.operate("drain", "gw1"); p.Moved != 101 {
		f.t.Fatalf("the drain: %+v", p)
	}
	later.Check()
	check(f.t, crowd.Echo(victim, crowd.Random(1), 1000))
}
