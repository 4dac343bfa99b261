package crash

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The source has the vote, and cannot know that its target has died since.
func TestASourceKeepsWhatItsTargetDiedWithBeforeTheCommit(t *testing.T) {
	s := newStage(t, 2)
	bug := testkit.KnownBug(t, "X13")
	conns := s.dial()
	trap := s.set(s.source, sabotage.Order{At: "before-commit", Hang: true, Port: crowd.EchoPort})
	if !sprung(trap, s.inBackground(s.startDrain)) {
		t.Fatal("no handoff came to its commit with a connection")
	}
	s.Do("kill", s.target)
	trap.Lift()
	s.Do("restart", s.target)
	if errs := rig.Unanswered(conns, 30*time.Second); len(errs) > 0 {
		bug.Errorf("%d of %d connections were lost: %v", len(errs), len(conns), errs[0])
	}
}
