package datapath

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/internal/testkit"
)

var frontsRouter = netip.MustParseAddr("10.0.2.1")

// passOnlyTheService has the router drop all else that goes to the VIP. One client has come by.
func (f *fleet) passOnlyTheService(t *testing.T) {
	f.router.IP("rule add pref 10 to "+vip4.String()+" ipproto 6 dport 7000 table main", "rule add pref 11 to "+vip4.String()+" blackhole")
	f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{RST: true}, make([]byte, 16)))
	await(t, "a client's reset to be steered", func() bool { return counters(t, f.front)["steered_to_owner"] > 0 })
}

func TestAnIdleGateHasALeaseAtOnceWithNoStoreThoughAFrontIsOff(t *testing.T) {
	t.Parallel()
	for name, filter := range map[string]func(*fleet, *testing.T){"open": func(*fleet, *testing.T) {}, "firewall": (*fleet).passOnlyTheService} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.loseAFrontAndTheStore(t)
			filter(f, t)
			f.front.SetRouter(frontsRouter, vip4)
			await(t, "the front to be sure, with no daemon and no traffic", f.front.Sure)
			beat := f.awaitEcho(t)
			await(t, "a lease", func() bool { beat(); return f.gate.Leased() })
			await(t, "whichever front the routers use to hear it", func() bool {
				askers, err := f.front.Askers()
				must(t, err)
				return slices.Contains(askers, frontAddr)
			})
		})
	}
}

func TestTicksDoNotMakeAFrontSureThatTheRoutersGoRound(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.router.IP("route replace " + vip4.String() + " via " + peerAddr.String())
	f.front.SetRouter(frontsRouter, vip4)
	await(t, "questions", func() bool { return counters(t, f.peer)["drop_untunnelled"] > 3 })
	if f.front.standing.routedLast.Load() != 0 {
		t.Error("it took something for the routers' doing")
	}
}

func TestAnIdleGateHasALeaseThoughNoQuestionPasses(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "F3d")
	f := newFleet(t)
	f.loseAFrontAndTheStore(t)
	f.awaitEcho(t)
	if !f.gate.Leased() {
		bug.Errorf("a front has vouched for it, and yet its output must wait")
	}
}
