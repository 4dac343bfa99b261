package datapath

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// askNoQuestionsOf notes a proof, so that what the gate forwards to that holder does not vary with the time.
func askNoQuestionsOf(t *testing.T, g *Gate, holder netip.Addr) {
	must(t, g.objects.Signs.Put(struct {
		Holder [4]byte
		Sign   failover.Sign
	}{holder.As4(), failover.Proof}, uint8(0)))
}

func TestABucketsOwnerSeesThatAStragglerIsServed(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		f.succeed(t)
		must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local, Epoch: 1}))
		must(t, f.peer.SetFlow(flow, steering.Route{Kind: steering.Forward, Epoch: 1, Peer: gateAddr}))
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
		beat := f.unansweredHeartbeat()
		for range 2 {
			await(t, "the owner to notice", func() bool {
				beat()
				echo(t, c, 100_000, func() {})
				return f.seenServing(t)
			})
		}
	})
}

func TestAStragglersClientIsAWaiterThatIsDueOnceItsRouteHasGone(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	must(t, f.gate.SetFlow(flow4, forward))
	f.gateway.Do(func() error {
		_, _, err := run(f.gate.objects.GateIngress, arriving(tunnel{frontAddr, gateAddr, 50000, 0, 0, 1}.around(request(flow4))))
		return err
	})
	for _, straggles := range []bool{true, false} {
		waiters, err := f.gate.Waiters()
		if must(t, err); len(waiters) != 1 || waiters[0].Holder != forward.Peer || waiters[0].Quiet != straggles {
			t.Fatalf("the waiters are %+v", waiters)
		}
		must(t, f.gate.DeleteFlow(flow4))
	}
}
