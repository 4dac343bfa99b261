package agent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// The qdisc fq keeps a segment for up to 10 s.
func TestASlowlyPacedConnectionMoves(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "H21")
	f := agenttest.StartUnhurried(t, 2)
	f.Gateways[0].Connect(1)
	f.Gateways[0].Worker().Follow(agenttest.Policy{Paced: 8 * time.Second})
	err := f.Admin().Drain(t.Context(), "gw1", 0, ignore)
	if err != nil && strings.Contains(err.Error(), "still in the link's queue") {
		bug.Errorf("the drain failed: %v", err)
		return
	}
	check(t, err)
}
