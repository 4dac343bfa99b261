package crash

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The source has the vote, and cannot know that its target has died since. Only that handoff's connections may be lost.
func TestASourceKeepsWhatItsTargetDiedWithBeforeTheCommit(t *testing.T) {
	s := newStage(t, 2)
	bug := testkit.KnownBug(t, "X13")
	conns := s.dial()
	trap := s.set(s.source, sabotage.Order{At: "before-commit", Hang: true, Port: crowd.EchoPort})
	// A drain would have other handoffs at their commits too.
	moveOne := func(context.Context) error {
		s.Relay("move", "--from", s.source, "--to", s.target, "--count", "1")
		return nil
	}
	if !sprung(trap, s.inBackground(moveOne)) {
		t.Fatal("no handoff came to its commit with a connection")
	}
	carried := s.carried(trap, conns)
	others := slices.DeleteFunc(conns, func(c net.Conn) bool { return slices.Contains(carried, c) })
	if len(others) == 0 {
		t.Fatal("one handoff carried every connection")
	}
	s.Do("kill", s.target)
	trap.Lift()
	s.Do("restart", s.target)
	s.ExpectEchoes(others)
	if errs := rig.Unanswered(carried, 30*time.Second); len(errs) > 0 {
		bug.Errorf("%d of that handoff's %d connections were lost: %v", len(errs), len(carried), errs[0])
	}
}
