package datapath

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAnIdleGatewaySendsAtOnceThoughNoFrontHasADaemon(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "F3n")
	f := newFleet(t)
	f.front.SetRouter(frontsRouter, vip4)
	_, server := f.connectSilently(t)
	lapse(f.gate)
	beat := f.heartbeat()
	await(t, "a real lease", func() bool { beat(); return f.gate.Leased() })
	before := counters(t, f.gate)["fenced_no_lease"]
	await(t, "the lull to outlast it, and a segment to be kept in", func() bool {
		if !f.gate.Leased() {
			_, err := server.Write([]byte{1})
			must(t, err)
		}
		return counters(t, f.gate)["fenced_no_lease"] > before
	})
	bug.Errorf("TCP must send it again")
}
