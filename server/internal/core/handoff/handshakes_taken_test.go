package handoff

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The target dies with a connection whose client never had its first segment acknowledged. The source takes the bucket back, and passes it on.
func TestACookieIsNotTakenAgainInASecondWaitForLatecomers(t *testing.T) {
	for _, reused := range []bool{false, true} {
		n, b := owner()
		n.Step(0, Missed{})
		n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		commitTo(n, b)
		n.Step(0, Settled{7})
		hear(n, 7, Ack{})
		n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})
		n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: nil}})
		if reused {
			n.Step(0, Handshake{Flow: theFlow, Cookie: true})
			n.forget(b, func(*entry) bool { return true }) // as the flood would
		}
		hear(n, offered(n, b), Admit{Handoff: 8})
		if wait := only[AwaitLatecomers](t, n.Step(0, Flushed{8})); slices.Contains(wait.Taken, theFlow) == reused {
			t.Errorf("its tuple has a new client = %t, and the gate is told %+v", reused, wait)
		}
	}
}
