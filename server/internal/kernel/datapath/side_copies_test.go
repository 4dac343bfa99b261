package datapath

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The route names a holder that drops everything.
func TestASecondHolderGetsCopiesForItsConnectionsOnly(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		straggler, moved := f.client.dial(flow), neighbourOf(flow)
		echo(t, straggler, 1, func() {})
		must(t, f.gate.SetMember(peerAddr, true))
		must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: otherPeer})
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: otherPeer})
		for _, b := range []steering.Bucket{layout.Bucket(flow), layout.Bucket(moved)} {
			must(t, f.peer.CopyTo(b, 3, []netip.Addr{otherPeer, otherPeer, gateAddr}))
		}
		f.steerAll(peerAddr, 3)
		echo(t, straggler, 1<<16, func() {})

		f.peerHost.serveEcho(flow.Service)
		echo(t, f.client.dial(moved), 1, func() {})
		await(t, "the copy of its handshake to be dropped", func() bool { return counters(t, f.gate)["drop_copy"] > 0 })
		if n := counters(t, f.gate); n["forwarded"]+n["drop_hop_limit"] > 0 {
			t.Errorf("a side copy went on: %v", n)
		}
	})
}

// Each gateway takes the other for a second holder, and has a socket on the tuple that the segment does not fit.
// It runs alone, since the child of another test could keep the first socket, and its port, until it execs.
func TestASideCopyIsNotCopiedAgain(t *testing.T) {
	f := newFleet(t)
	first, _ := f.connectSilently(t)
	f.steerAll(peerAddr, 3)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3})
	must(t, errors.Join(first.SetLinger(0), first.Close())) // its own gateway does not get that reset
	f.peerHost.serveEcho(flow4.Service)
	echo(t, f.client.dial(flow4), 1, func() {})

	succeed := func(g *Gate, epoch steering.Epoch, other netip.Addr) {
		must(t, g.SetMember(other, true))
		routeAll(g, steering.Route{Kind: steering.Local, Epoch: epoch, Quiet: true, Peer: otherPeer})
		must(t, g.CopyTo(layout.Bucket(flow4), epoch, []netip.Addr{other}))
	}
	succeed(f.gate, 2, peerAddr)
	succeed(f.peer, 3, gateAddr)
	before := counters(t, f.gate)["delivered"]
	for _, seq := range []uint32{0, 1 << 31} { // they cannot both fit
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{RST: true, Seq: seq}, nil))
	}
	await(t, "a side copy", func() bool { return counters(t, f.gate)["delivered"] > before })
	if n := counters(t, f.gate); n["copied"]+n["drop_hop_limit"] > 0 {
		t.Errorf("it was copied again: %v", n)
	}
}
