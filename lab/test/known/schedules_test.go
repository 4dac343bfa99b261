package known

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab/sim"
)

func TestASimulatedConnectionIsResetOnlyByADeath(t *testing.T) {
	replaySchedule(t, testkit.KnownBug(t, "W29"), 41586912, "only a death costs a connection")
}

func TestASimulatedFrontSendsNothingToADrainedGateway(t *testing.T) {
	replaySchedule(t, testkit.KnownBug(t, "W30"), 41664066, "a drained gateway can be powered off")
}

// replaySchedule expects one promise to break. Any change to the core or the simulator may give the seed another schedule, which is no fix.
func replaySchedule(t *testing.T, bug *testkit.Bug, seed uint64, promise string) {
	switch _, broken := sim.Run(sim.Options{Seed: seed}); {
	case broken == nil:
	case strings.Contains(fmt.Sprint(broken), promise):
		bug.Errorf("%v", broken)
	default:
		t.Error(broken)
	}
}
