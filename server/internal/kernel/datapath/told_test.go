package datapath

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Its lease never runs low, as after a hidden pause, so it asks nobody.
func TestADeadGateIsToldSoUnasked(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	pinger := f.frontHost.openPinger(layout)
	await(t, "news of an earlier life", func() bool {
		pinger.TellDead(steering.Peer{Addr: gateAddr, Incarnation: f.gate.Incarnation() + 1})
		return counters(t, f.gate)["drop_bad_signal"] > 0
	})
	if !f.gate.Leased() {
		t.Fatal("another's death ended its lease")
	}
	await(t, "it to retire", func() bool { pinger.TellDead(f.self()); return f.gate.Retired() })
}
