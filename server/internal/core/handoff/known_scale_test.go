package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestGivingBackGoesOnWhileItMakesProgress(t *testing.T) {
	bug := testkit.KnownBug(t, "M5")
	n, first := owner()
	second := n.bucket(first.id ^ 1)
	n.own(second, 5)
	for _, b := range []*bucket{first, second} {
		n.Step(0, from(there, 0, Held{Claim: b.claim(), Reclaim: true}))
	}
	n.Step(0, Tick{})
	stored(n)

	const late = giveBackTimeout - time.Second
	n.Step(late, Start{Buckets: []steering.Bucket{first.id}})
	for _, ev := range []Event{from(there, n.sources[0].id, Admit{Handoff: 7}), Flushed{7}, Dumped{Handoff: 7}, from(there, 7, Vote{}), from(there, 7, Ack{})} {
		n.Step(late, ev)
	}
	if first.owned() {
		t.Fatal("the first did not go back")
	}
	if n.Step(late+2*time.Second, Tick{}); second.owedTo != there {
		bug.Errorf("it gave the second up 2 s after the first had gone back")
	}
}
