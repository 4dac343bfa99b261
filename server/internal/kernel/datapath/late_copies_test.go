package datapath

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The front and the peer have not heard that the holder has taken the bucket back, nor that it has moved on since.
func TestACopyFromAnOwnerThatWasGoneRoundReachesItsConnection(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		must(t, f.gate.SetMember(peerAddr, true))
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 3})
		f.steerAll(peerAddr, 2)
		echo(t, c, 1<<16, func() {})

		// The gateway may reset strangers, but not for a copy: this one is the peer's own client.
		f.peerHost.serveEcho(flow.Service)
		fresh := f.client.dial(neighbourOf(flow))
		await(t, "the copy of its handshake to be dropped", func() bool { return counters(t, f.gate)["drop_copy"] > 0 })
		echo(t, fresh, 1, func() {})

		holderHost, holder := newGateway(t, f.router, otherPeer, func(*host) {})
		holderHost.serveEcho(flow.Service)
		must(t, holder.SetMember(peerAddr, true))
		must(t, f.gate.SetMember(otherPeer, true))
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: otherPeer})
		routeAll(holder, steering.Route{Kind: steering.Forward, Epoch: 3, Peer: gateAddr})
		echo(t, c, 1<<16, func() {})

		holder.SetRecord(slot, steering.Record{Phase: steering.Committed, Peer: steering.Peer{Addr: gateAddr}})
		routeAll(holder, steering.Route{Kind: steering.InHandoff, Epoch: 3, Slot: slot})
		echo(t, c, 1<<16, func() {})
	})
}
