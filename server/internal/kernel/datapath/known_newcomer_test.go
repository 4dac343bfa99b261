package datapath

import (
	"net"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The front's daemon stopped before the newcomer joined. So it sends no heartbeat, and steers to the old owner, which forwards.
// The newcomer's gate has the front as a member, which is all that an agent tells it.
func TestANewGatewayGetsALeaseFromAFrontThatHasNoDaemon(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "H64")
	f := newFleet(t)
	newcomer := f.peer
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	routeAll(newcomer, steering.Route{Kind: steering.Local, Epoch: 2})
	lapse(newcomer) // the front that gave it a lease is gone

	accepted := make(chan net.Conn, 1)
	f.peerHost.serve(flow4.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
	f.client.dial(flow4)
	await(t, "a connection", func() bool { return len(accepted) > 0 })
	_, err := (<-accepted).Write([]byte{1})
	must(t, err)

	// If it knew of a front, the handshake would already have set off a stamp.
	await(t, "the byte's fate", func() bool { return newcomer.Leased() || counters(t, newcomer)["fenced_no_lease"] > 0 })
	if counters(t, newcomer)["stamps_sent"] == 0 {
		bug.Errorf("it asks no front for a lease, so its clients wait for a front's daemon")
		return
	}
	await(t, "a lease", newcomer.Leased)
}
