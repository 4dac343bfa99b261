package known

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab/sim"
)

// Any change to the core or the simulator may give the seed another schedule, which is no fix.
func TestASimulatedConnectionOnAReusedTupleIsResetOnlyByADeath(t *testing.T) {
	bug := testkit.KnownBug(t, "W31")
	switch _, broken := sim.Run(sim.Options{Seed: 92018199}); {
	case broken == nil:
	case strings.Contains(fmt.Sprint(broken), "only a death costs a connection"):
		bug.Errorf("%v", broken)
	default:
		t.Error(broken)
	}
}
