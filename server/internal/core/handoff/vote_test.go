package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A paused agent finds the vote waiting, ahead of its next tick. The target may have died long since.
func TestASourceThatWasPausedDoesNotCommitOnAnOldVote(t *testing.T) {
	for pause, want := range map[time.Duration]steering.Phase{2 * voteTimeout: steering.Committed, 5 * time.Second: steering.Aborted} {
		n, b := owner()
		answer(n, offered(n, b), Admit{Handoff: 7})
		n.Step(0, Flushed{7})
		n.Step(0, Dumped{Handoff: 7})
		slot := n.sources[0].slot
		if actions := n.Step(pause, from(there, 7, Vote{})); !slices.Contains(actions, Action(SetPhase{slot, want})) {
			t.Errorf("after %v it did %+v", pause, actions)
		}
	}
}
