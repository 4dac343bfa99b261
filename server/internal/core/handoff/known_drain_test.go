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

// The gate's note is of a cookie from while no agent ran. That connection has come and gone.
func TestAnOldNoteOfACookieSealsNoTuple(t *testing.T) {
	bug := testkit.KnownBug(t, "H60b")
	old, b := owner()
	n, _ := Recover(Config{Self: old.self, Layout: old.layout}, 5*time.Second, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: {Kind: steering.Forward, Epoch: 6, Peer: there.Addr}},
		Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}},
	})
	n.Step(5*time.Second, Admission{Draining: true})
	n.Step(5*time.Second, Handshake{Flow: theFlow, Cookie: true, At: time.Second})
	if n.bucket(b.id).entry(theFlow).route.IsSealedToOthers(6 * time.Second) {
		bug.Errorf("its next client waits for a handshake that is over")
	}
}
