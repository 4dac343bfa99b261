package datapath

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The new owner has no routes, and so drops everything, as a dead one would.
func TestALastOwnerTakesCopiesOnlyForItsStragglers(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		straggler, moved := f.client.dial(flow), f.client.dial(neighbourOf(flow))
		echo(t, straggler, 1, func() {})
		echo(t, moved, 1, func() {})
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
