package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// While no agent ran, a client finished its handshake and closed. It dials again from that port as the next one starts.
// If the handshake had a cookie, the gate has a note of it.
func TestAnOldNoteOfACookieSealsNoTuple(t *testing.T) {
	if wait := redialAtANewAgent(t); wait > 0 {
		t.Errorf("with no note, the client waits %v", wait)
	}
	if wait := redialAtANewAgent(t, Handshake{Flow: theFlow, Cookie: true}); wait > 0 {
		t.Errorf("the client waits %v for a handshake that is over", wait)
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
	n.Step(restart, Admission{Draining: true, Limited: true})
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
		if e := n.bucket(b.id).entry(theFlow); e == nil || !e.route.IsSealed(now) && !n.wasReserved(theFlow, now) {
			return seconds * time.Second
		}
	}
	t.Fatal("the client is never answered")
	return 0
}
