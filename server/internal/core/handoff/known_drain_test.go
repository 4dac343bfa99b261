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

// While no agent ran, a client finished its handshake and closed. It dials again from that port as the next one starts.
// If the handshake had a cookie, the gate has a note of it.
func TestAnOldNoteOfACookieSealsNoTuple(t *testing.T) {
	bug := testkit.KnownBug(t, "H60b")
	if wait := redialAtANewAgent(t); wait > 0 {
		t.Errorf("with no note, the client waits %v", wait)
	}
	switch wait := redialAtANewAgent(t, Handshake{Flow: theFlow, Cookie: true}); {
	case wait == 11*time.Second:
		bug.Errorf("the client waits %v for a handshake that is over", wait)
	case wait > 0:
		t.Errorf("the client waits %v, which is not what the README says", wait)
	}
}

// redialAtANewAgent returns how long a draining gateway's gate drops a client's SYNs, which come as Linux repeats them.
func redialAtANewAgent(t *testing.T, notes ...Handshake) time.Duration {
	const restart = 2 * time.Second
	old, b := owner()
	old.Step(0, Handshake{Flow: theFlow, Cookie: len(notes) > 0})
	leaveAll(old)
	n, _ := Recover(Config{Self: old.self, Layout: old.layout}, restart, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
		Flows:   map[steering.Flow]steering.Route{theFlow: b.entry(theFlow).route},
	})
	n.Step(restart, Admission{Draining: true})
	for _, note := range notes {
		note.At = restart / 2
		n.Step(restart, note)
	}
	now := restart
	for _, seconds := range []time.Duration{0, 1, 2, 3, 4, 5, 7, 11, 19} {
		for ; now <= restart+seconds*time.Second; now += time.Second / 4 {
			recallAll(n, now)
			tickWithNoSockets(n, now)
		}
		if e := n.bucket(b.id).entry(theFlow); e == nil || !e.route.IsSealedToOthers(now) {
			return seconds * time.Second
		}
	}
	t.Fatal("the client is never answered")
	return 0
}
