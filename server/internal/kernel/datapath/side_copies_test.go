package datapath

import (
	"net/netip"
	"testing"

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
