package datapath

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// loseBucketAfterACut has a gateway come back from a cut, with its agent's proof. The bucket then leaves, and the handshake stays.
func (f *fleet) loseBucketAfterACut(t *testing.T, flow steering.Flow, ceded bool) (greeted *atomic.Bool, beat func()) {
	return f.cutInAHandshake(t, flow, func() { f.loseBucket(t, flow, ceded) })
}

func (f *fleet) loseBucket(t *testing.T, flow steering.Flow, ceded bool) {
	must(t, f.gate.SetMember(peerAddr, true))
	must(t, f.gate.SetFlow(flow, steering.Route{Kind: steering.Local}))
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr, Ceded: ceded})
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
	f.gate.AllowResets(1 << 60)
}

func TestADrainAsksAgainForAHandshakeThatACutInterrupted(t *testing.T) {
	t.Parallel()
	for name, ceded := range map[string]bool{"handed on": false, "ceded": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			greeted, beat := f.loseBucketAfterACut(t, flow4, ceded)
			must(t, f.peer.SetFlow(flow4, steering.Route{Kind: steering.Forward, Peer: gateAddr}))
			f.steerAll(peerAddr, 2)
			await(t, "the greeting", func() bool { beat(); return greeted.Load() })
		})
	}
}

// A gate may have seen no reason for a successor, as after a pause that was hidden from it.
func TestNoRepeatOfACededBucketLeavesUnasked(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	f.client.Run("nft", "table inet lossy { chain out { type filter hook output priority 0; tcp flags & syn == 0 drop; }; }")
	f.client.dial(flow4)
	f.loseBucket(t, flow4, true)
	beat := f.heartbeat()
	await(t, "a repeat to be kept in", func() bool { beat(); return counters(t, f.gate)["fenced_syn_ack"] > 0 })
}

func TestAStragglersRepeatStaysInWithoutTheOwnersWord(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *fleet){
		"the front is stale":                   func(*testing.T, *fleet) {},
		"the owner does not forward the tuple": func(_ *testing.T, f *fleet) { f.steerAll(peerAddr, 2) },
		"a successor has answered its SYN": func(t *testing.T, f *fleet) {
			routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: gateAddr})
			f.peerHost.serveEcho(flow4.Service)
			f.peerHost.Run("nft", "table inet lossy { chain out { type filter hook output priority 0; tcp sport 7000 drop; }; }")
			f.steerAll(peerAddr, 3)
			await(t, "the SYN to arrive", func() bool {
				f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
				return counters(t, f.peer)["delivered"] > 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			greeted, beat := f.loseBucketAfterACut(t, flow4, true)
			prepare(t, f)
			await(t, "a repeat to go round", func() bool { beat(); return counters(t, f.front)["repeats_steered"] > 0 })
			time.Sleep(100 * time.Millisecond)
			if greeted.Load() || counters(t, f.gate)["repeats_heard"] > 0 {
				t.Error("it came back")
			}
		})
	}
}

// The owner has no route for a half-open tuple while it awaits another holder, on which the client may have connected since.
func TestNoRepeatLeavesWhileAnotherHolderMayHaveItsClient(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	greeted, beat := f.loseBucketAfterACut(t, flow4, true)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: gateAddr})
	must(t, f.peer.CopyTo(layout.Bucket(flow4), 3, []netip.Addr{gateAddr, peerAddr.Next()}))
	f.steerAll(peerAddr, 3)
	cameBack := func() bool { return counters(t, f.gate)["repeats_heard"] > 0 }
	next := counters(t, f.front)["repeats_steered"] + 1 // its fate is known once another has followed it
	await(t, "a repeat's fate", func() bool { beat(); return counters(t, f.front)["repeats_steered"] > next || cameBack() })
	if cameBack() {
		t.Fatal("the owner passed it back, so a client of that holder gets a second gateway's SYN-ACK")
	}
	must(t, f.peer.CopyTo(layout.Bucket(flow4), 3, nil))
	await(t, "the greeting, once the other holder has answered", func() bool { beat(); return greeted.Load() })
}
