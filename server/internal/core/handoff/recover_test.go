package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// waitsForClosedStraggler recovers a draining gateway that has only the straggler's route, which is also all that a SYN cookie would leave.
func waitsForClosedStraggler(sentCookies bool) func(at time.Duration) bool {
	n, _ := Recover(Config{Self: here, Layout: steering.Layout{Buckets: 1}}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.Forward, Epoch: 2, Peer: there.Addr}},
		Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}}, SentCookies: sentCookies,
	})
	n.Step(0, Admission{Draining: true, Limited: true})
	return func(now time.Duration) bool {
		recallAll(n, now)
		tickWithNoSockets(n, now)
		e := n.bucketOf(theFlow).entry(theFlow)
		return e != nil && e.state == handshaking
	}
}

func TestAStragglerThatClosedWhileNoAgentRanHoldsUpNoDrain(t *testing.T) {
	if waitsAt := waitsForClosedStraggler(false); !waitsAt(relinkTimeout/2) || waitsAt(handshakeTimeout/2) {
		t.Error("it must be kept for its worker to report, and no longer")
	}
}

func TestNorOnAGatewayThatHasSentSynCookies(t *testing.T) {
	bug := testkit.KnownBug(t, "K17b")
	waitsAt := waitsForClosedStraggler(true)
	if waitsAt(handshakeTimeout / 2) {
		bug.Errorf("it is taken for an unfinished handshake")
	}
	if waitsAt(handshakeTimeout + time.Second) {
		t.Error("the drain waits for longer than a handshake may take")
	}
}
