package datapath

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestTheHashKeyAloneSteersNoFront(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "H12c")
	f := newFleet(t)
	outsider := f.client.openPinger(layout)
	await(t, "the claim to arrive", func() bool {
		outsider.Claim(frontAddr, 0, client4, 2)
		now := counters(t, f.front)
		return now["claims_heard"]+now["drop_bad_signal"] > 0
	})
	if owner, _ := f.front.Steering(0); owner != gateAddr {
		bug.Errorf("a host outside the fleet has steered a bucket to %v", owner)
	}
}
