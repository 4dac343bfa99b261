package agent_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestADrainMovesNoClientOfAnOwnerThatRejectsItsStragglers(t *testing.T) {
	bug := testkit.KnownBug(t, "X30")
	f, _ := withUnwelcomeStragglers(t)
	gw2 := f.Gateways[1]
	gw2.Connect(100)
	had := len(gw2.Connections())
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	if has := len(gw2.Connections()); has < had {
		bug.Errorf("a drain of gw1 moved %d of gw2's own %d clients", had-has, had)
	}
}
