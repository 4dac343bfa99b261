package datapath

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The front's daemon stopped before the newcomer joined. So it sends no heartbeat, and steers to the old owner, which forwards.
func TestANewGatewayGetsALeaseFromAFrontThatHasNoDaemon(t *testing.T) {
	t.Parallel()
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

	await(t, "a lease", newcomer.Leased)
}

func TestAGateAsksEachFrontThatIsStillAMember(t *testing.T) {
	g := detachedGate(t)
	front := func(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 9, 0, byte(n)}) }
	for n := range 2 * len(g.lease.fronts) {
		must(t, g.AddFront(front(n/2), false))
	}
	if g.AddFront(front(200), false) == nil {
		t.Error("it found room for one front too many")
	}
	var want, asked []uint32
	for n := range len(g.lease.fronts) {
		if n%3 == 0 {
			must(t, g.SetMember(front(n), false))
		} else {
			want = append(want, frontWord(front(n)))
		}
	}
	for i := 0; g.lease.fronts[i].Load() != 0; i++ { // as the gate does
		asked = append(asked, g.lease.fronts[i].Load())
	}
	if slices.Sort(asked); !slices.Equal(asked, want) {
		t.Errorf("it asks %x, want %x", asked, want)
	}
}
