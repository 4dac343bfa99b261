package handoff_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Nothing acknowledges the FIN after a move, so a client that keeps its socket repeats it for 15 minutes.
func TestAClientThatMissedTheLastAcknowledgementIsNotResetAfterAMove(t *testing.T) {
	bug := testkit.KnownBug(t, "K21")
	s := newStage()
	source, target := s.gateways[0], s.gateways[1]
	source.open(1)
	source.end(1)
	source.move(target)
	for i := 0; i < len(s.sent); i++ {
		s.deliver(s.sent[i])
		target.publish()
	}
	fenced := func() bool { return target.remains.Flows[flow(1)].Kind == steering.Quiet }
	if target.remains.Buckets[0].Kind != steering.Local || !fenced() {
		t.Fatalf("the TIME_WAIT did not move:\n%s", &s.out)
	}
	for ; s.now < 15*time.Minute; s.now += time.Second {
		if target.step(handoff.Tick{}); !fenced() {
			bug.Errorf("from %v after the move, its FIN draws a reset", s.now)
			return
		}
	}
}
