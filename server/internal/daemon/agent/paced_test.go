package agent_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// The qdisc fq keeps a segment for up to 10 s.
func TestASlowlyPacedConnectionMoves(t *testing.T) {
	t.Parallel()
	f := agenttest.StartUnhurried(t, 2)
	f.Gateways[0].Connect(1)
	f.Gateways[0].Worker().Follow(agenttest.Policy{Paced: 8 * time.Second})
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
}
