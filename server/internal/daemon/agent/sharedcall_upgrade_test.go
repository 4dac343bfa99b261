package agent

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestEveryMessageIsInOneCallThatEndsThoughNobodyReadsIt(t *testing.T) {
	const n = 10 * maxShared
	var shared sharedCalls
	var calls []*sharedCall
	for id := range handoff.ID(n) {
		to := steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(id % 2)})}
		if c, isNew := shared.add(handoff.Message{To: to, ID: id}); isNew {
			calls = append(calls, c)
		}
	}
	seen := map[handoff.ID]bool{}
	for _, c := range calls {
		for m := range c.messages {
			if seen[m.ID] || m.To.Addr != c.to {
				t.Fatalf("%+v is repeated, or does not belong in a call to %v", m, c.to)
			}
			seen[m.ID] = true
		}
	}
	if len(seen) != n {
		t.Errorf("%d of %d messages were in a call", len(seen), n)
	}
}
