package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The owner never got the list, so it only sends copies. A gate passes on no copy from an earlier epoch, unless the flow has a route.
func TestALatecomerIsReachedThroughAnOwnerThatADrainWentRound(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "S15f")
	const now = 20 * time.Second
	n, b, _ := leaveForgetting(t)
	n.Step(4*time.Second, Handshake{Flow: theFlow, Cookie: true})
	n.Step(4*time.Second, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.Step(now, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})
	n.Step(now, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {there}}})
	n.Step(now, Intend{Moves: []Move{{b.id, elsewhere}}})
	_, version := n.Holdings()
	n.Step(now, Published{version})
	n.Step(now, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	for _, ev := range []Event{
		from(elsewhere, n.sourceOf(b).id, Admit{Handoff: 8}), Answered{Loan: Loan{8, 1, 1}}, Listed{}, Flushed{8},
		Dumped{Handoff: 8, Results: make([]Result, 1)}, from(elsewhere, 8, Vote{}), from(elsewhere, 8, Ack{}), Settled{8},
	} {
		n.Step(now, ev)
	}
	if b.route.Kind != steering.Forward || b.route.Peer != elsewhere.Addr {
		t.Fatalf("it has not left: %+v", b.route)
	}
	if e := b.entry(theFlow); e == nil || e.route.Kind == steering.Unknown {
		bug.Errorf("what a stale front sends to the old owner is dropped here")
	}
}
