package datapath

import (
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The gateway is back from a cut and has no successor. A drain then moves the bucket, and the handshake stays.
func TestADrainAsksAgainForAHandshakeThatACutInterrupted(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "K19c")
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	f.client.Run("nft", "add table inet deaf; add chain inet deaf in { type filter hook input priority 0; };"+
		"add rule inet deaf in tcp sport 7000 drop")
	await(t, "the answer", func() bool {
		f.client.sendRaw(segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil))
		time.Sleep(200 * time.Millisecond)
		return counters(t, f.gate)["sent"] > 0
	})
	time.Sleep(600 * time.Millisecond) // or the SYN might have been what woke it
	beat := f.heartbeat()
	lapse(f.gate)
	await(t, "a lease", func() bool { beat(); return f.gate.Leased() })
	must(t, f.gate.SetFlow(flow4, steering.Route{Kind: steering.Local}))
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})

	before, after := counters(t, f.gate), counters(t, f.gate)
	await(t, "a repeat", func() bool {
		beat()
		after = counters(t, f.gate)
		return after["sent"] > before["sent"] || after["fenced_syn_ack"] > before["fenced_syn_ack"]
	})
	if after["sent"] == before["sent"] {
		bug.Errorf("the repeat was kept in")
	}
}
