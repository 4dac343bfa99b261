package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The bucket's live connections are frozen meanwhile, and the time to vote does not grow either.
func TestConnectionsThatHaveEndedDoNotLengthenAFreeze(t *testing.T) {
	bug := testkit.KnownBug(t, "X16b")
	const many = 1000
	n := newNode(0)
	b := n.bucketOf(theFlow)
	var p Prepare
	for i := 0; len(p.Ended) < many; i++ {
		if f := nthFlow(i); n.layout.Bucket(f) == b.id {
			p.Ended = append(p.Ended, Ended{Flow: f, For: time.Minute})
		}
	}
	writes := 0
	for _, action := range n.Step(0, from(there, offer(n, b.id, 0).(Admit).Handoff, p)) {
		if _, ok := action.(SetFlow); ok {
			writes++
		}
	}
	if b.route.Kind != steering.InHandoff {
		t.Fatal("the target refused it")
	} else if writes >= many {
		bug.Errorf("the target writes %d routes, one by one, before it restores a socket", writes)
	}
}
