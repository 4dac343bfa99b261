package sim

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// The simulation's clocks show every pause. So here each holder says that its connections have only just begun.
func TestHiddenPauses(t *testing.T) {
	runManyWith(t, Options{plant: plant{event: hidePauses}}, *firstSeed, *schedules/4)
}

func hidePauses(_ *agent, ev handoff.Event) handoff.Event {
	m, _ := ev.(handoff.Message)
	held, ok := m.Body.(handoff.Held)
	if !ok {
		return ev
	}
	held.Flows = slices.Clone(held.Flows)
	for i, h := range held.Flows {
		if h.State != handoff.HalfOpen { // a handshake's age is only a timeout
			held.Flows[i].Age = 1
		}
	}
	m.Body = held
	return m
}
