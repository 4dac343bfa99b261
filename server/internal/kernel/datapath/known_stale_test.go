package datapath

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAFrontThatMissedADrainSendsNobodyToThatHost(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "V31")
	f := newFleet(t)
	routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
	misled := func() bool { return counters(t, f.gate)["forwarded"] > 0 }
	await(t, "a packet's fate", func() bool {
		f.client.sendRaw(request(flow4))
		return misled() || counters(t, f.peer)["delivered"] > 0
	})
	if misled() {
		bug.Errorf("it went to the drained host, which may be off")
	}
}

func TestADeadGatewayWhosePauseWasHiddenSendsNothing(t *testing.T) {
	bug := testkit.KnownBug(t, "V57")
	f := distantFront{t, detachedGate(t), 0}
	setting{bucket: local}.apply(t, f.gate, flow4)
	f.traffic(0)
	leaseForEver(f.gate) // its own clock stands still
	f.ahead += time.Minute
	f.traffic(0)
	verdict, _, err := run(f.gate.objects.GateEgress, leaving(reply(flow4, ack)))
	if must(t, err); verdict == pass {
		bug.Errorf("it sends, though a minute has passed for its front")
	}
}

// The other front is cut off from both, and has declared the gateway dead.
func TestADeadGatewayGetsNoLeaseFromAFrontThatOnlyTheRoutersHear(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "F3e")
	f := newFleet(t)
	f.loseAFrontAndTheStore(t)
	beat, leased := f.awaitEcho(t), false
	for end := time.Now().Add(time.Minute); !leased && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		f.client.sendRaw(request(flow4))
		beat()
		leased = f.gate.Leased()
	}
	if leased {
		bug.Errorf("it has a lease")
	}
}
