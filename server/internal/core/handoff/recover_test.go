package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// All that is left of it is its route, which is also all that a SYN cookie would leave.
func TestAStragglerThatClosedWhileNoAgentRanHoldsUpNoDrain(t *testing.T) {
	bug := testkit.KnownBug(t, "K17b")
	n, _ := Recover(Config{Self: here, Layout: steering.Layout{Buckets: 1}}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.Forward, Epoch: 2, Peer: there.Addr}},
		Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}},
	})
	n.Step(0, Admission{Draining: true})
	waitsAt := func(now time.Duration) bool {
		recallAll(n, now)
		tickWithNoSockets(n, now)
		e := n.bucketOf(theFlow).entry(theFlow)
		return e != nil && e.state == handshaking
	}
	if waitsAt(handshakeTimeout / 2) {
		bug.Errorf("it is taken for an unfinished handshake")
	}
	if waitsAt(handshakeTimeout + time.Second) {
		t.Error("the drain waits for longer than a handshake may take")
	}
}
