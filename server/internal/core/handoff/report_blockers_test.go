package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// stuck returns a Node whose worker, process 42, has not answered in time for a straggler. Another follow-up has begun.
func stuck() (*Node, *bucket) {
	n, b := owner()
	n.workers[0].process.id = 42
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	leaveAll(n)
	b.entry(theFlow).stays = reason.Application.Because("its application did not yield in time")
	n.followUp(b)
	return n, b
}

func TestAStuckStragglerIsNamedAndItsOwnerIsBlamedOnlyIfSilent(t *testing.T) {
	n, b := stuck()
	_, examples := n.Blockers()
	if got := examples[b.entry(theFlow).stays].String(); got != "client 198.51.100.0:1 on port 7000, in process 42" {
		t.Errorf("it is named as %q", got)
	}
	if peers := n.Unfinished(); len(peers) > 0 {
		t.Errorf("it blames %v, which has just been heard", peers)
	}
	if n.now = ownerSilence + time.Second; len(n.Unfinished()) != 1 {
		t.Error("it does not name an owner that is silent")
	}
}

func TestAConnectionIsLeftBehindEvenIfItsWorkerLosesItsLink(t *testing.T) {
	n, b := stuck()
	expect := func(want int, when string) {
		t.Helper()
		if got, _, _ := n.LeftBehind(); got[b.id] != want {
			t.Errorf("%s, %d are left behind", when, got[b.id])
		}
	}
	expect(1, "while it is served")
	n.Step(0, Left{Worker: 1})
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}})
	expect(1, "with no link")
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
	expect(0, "once it has ended")
}

func TestAHandshakeIsCountedApartFromTheConnectionsThatAreLeftBehind(t *testing.T) {
	for code, want := range map[reason.Code][2]int{reason.Closed: {1, 0}, reason.Handshake: {0, 1}} {
		n, b := stuck()
		b.entry(theFlow).stays = code.Because("it stays")
		if conns, handshakes, _ := n.LeftBehind(); [2]int{conns[b.id], handshakes[b.id]} != want || n.Status().Stragglers != 1 {
			t.Errorf("%v: a move counts %v and %v, and a drain %d", code, conns, handshakes, n.Status().Stragglers)
		}
	}
}
