package datapath

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The new owner has no routes, and so drops everything, as a dead one would.
func TestALastOwnerTakesCopiesOnlyForItsStragglers(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		straggler, moved := f.client.dial(flow), f.client.dial(neighbourOf(flow))
		echo(t, straggler, 1, func() {})
		must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
		f.steerAll(peerAddr, 2)
		holders := map[steering.Bucket]netip.Addr{layout.Bucket(flow): gateAddr, layout.Bucket(neighbourOf(flow)): gateAddr}
		renew := func() { must(t, f.front.SetFallbacks(holders)) }

		renew()
		echo(t, straggler, 1<<16, renew)
		_, err := moved.Write([]byte{1})
		must(t, err)
		await(t, "a dropped copy", func() bool { renew(); return counters(t, &f.gate.node)["drop_copy"] > 0 })
		if n := counters(t, &f.gate.node)["forwarded"]; n > 0 {
			t.Errorf("%d copies went on to the owner", n)
		}
	})
}

func TestAnOwnerBeforeTheLastGetsCopiesToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	straggler, b := f.client.dial(flow4), layout.Bucket(flow4)
	echo(t, straggler, 1, func() {})
	must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: otherPeer})
	f.steerAll(peerAddr, 4)
	other := map[steering.Bucket]netip.Addr{b: otherPeer}
	renew := func() { must(t, f.front.SetFallbacks(other, other, map[steering.Bucket]netip.Addr{b: gateAddr})) }
	renew()
	echo(t, straggler, 1<<16, renew)
}

// The owner has just died, and no heartbeat has been missed yet.
func TestAStragglerLosesNoPacketWithItsOwner(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "H2")
	f := newFleet(t)
	c, server := f.connectSilently(t)
	must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	f.steerAll(peerAddr, 2)
	_, err := c.Write([]byte{1})
	must(t, err)
	must(t, server.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := io.ReadFull(server, make([]byte, 1)); err != nil {
		bug.Errorf("its byte went only to the dead owner")
	}
}

// The straggler has ended, and its client has a new connection on that tuple, with the owner.
func TestACopyForAnEndedStragglersTupleDrawsNoReset(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	c, server := f.connectSilently(t)
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	f.steerAll(peerAddr, 2)
	must(t, server.SetLinger(0))
	must(t, server.Close())
	// Another test's child may have the socket until it execs.
	await(t, "its reset to be fenced", func() bool { return counters(t, &f.gate.node)["fenced"] > 0 })
	must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
	_, err := c.Write([]byte{1})
	must(t, err)
	await(t, "a reset that is kept in", func() bool {
		must(t, f.front.SetFallbacks(map[steering.Bucket]netip.Addr{layout.Bucket(flow4): gateAddr}))
		n := counters(t, &f.gate.node)
		return n["fenced_unproven_reset"]+n["fenced_reset"] > 0
	})
	if _, err := c.Write([]byte{1}); err != nil {
		t.Error(err)
	}
}
