package handoff

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The owner would go on offering the bucket for 30 s, to a host that may be off.
func TestADrainedGatewayAsksForNoBucketBack(t *testing.T) {
	for closed, want := range map[reason.Reason]bool{{}: true, reason.NotServing.Because("it is drained"): false} {
		ceded := map[steering.Bucket]steering.Route{0: {Kind: steering.Forward, Epoch: 2, Peer: there.Addr, Ceded: true}}
		n, _ := Recover(Config{Self: here, Layout: steering.Layout{Buckets: 1}}, 0, Leftovers{Buckets: ceded})
		n.Step(0, Admission{Closed: closed})
		actions := n.Step(0, Message{From: there, To: here, Body: Recall{steering.Claim{Epoch: 2}}})
		asks := slices.ContainsFunc(actions, func(a Action) bool {
			m, _ := a.(Message)
			held, _ := m.Body.(Held)
			return held.Reclaim
		})
		if asks != want {
			t.Errorf("closed for %q, it did %+v", closed, actions)
		}
	}
}
