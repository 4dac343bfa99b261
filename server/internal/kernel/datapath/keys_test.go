package datapath

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestASuccessorTakesAProofFromAHolderThatIsAStepBehind(t *testing.T) {
	t.Parallel()
	offered := steering.Keys{}.Next([16]byte{1, 2, 3}, true, 0)
	sent := offered.Next([16]byte{}, true, 0)
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	c := f.client.dial(flow4)
	echo(t, c, 1, func() {})
	must(t, errors.Join(f.gate.SetKeys(offered), f.peer.SetKeys(offered), f.peer.SetKeys(sent)))
	if got := f.peer.Keys(); got.Send != sent.Send || got.Other != sent.Other {
		t.Fatalf("it has %v", got)
	}
	f.succeed(t)
	pinger := f.frontHost.openPinger(layout)
	pinger.UseKeys(f.peer.Keys)
	await(t, "the successor to notice", func() bool {
		pinger.HeartbeatToSilent(gateAddr, true, 0)
		echo(t, c, 1, func() {})
		return f.seenServing(t)
	})
}
