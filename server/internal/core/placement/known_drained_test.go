package placement_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestADrainedSurvivorResetsTheClientsOfTheDead(t *testing.T) {
	bug := testkit.KnownBug(t, "F3g")
	c := newCensus(2)
	c.kill(1)
	if len(c.successors()) != 1 {
		t.Fatal("a serving survivor is no successor")
	}
	if c.gateway(2).Mode = fleet.Drained; len(c.successors()) == 0 {
		bug.Errorf("nobody gets their packets")
	}
}
