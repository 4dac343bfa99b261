package store_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestADrainedGatewayThatBootsAfterALossWaitsForTheFrontsToRememberIt(t *testing.T) {
	// A front may have heard no more of a drain than its beginning.
	for _, mode := range []fleet.Mode{fleet.Draining, fleet.Drained} {
		t.Run(string(mode), func(t *testing.T) {
			e, gw1, _ := startFleet(t)
			e.check(e.AddFront(e.ctx, front1))
			stale := e.memory()
			e.check(e.setMode(gw1, mode))
			ofTheFront := e.memory()
			e.wipe()

			e.remind(stale, 5)
			_, err := e.Join(e.ctx, joinRequest(1, 8))
			e.expect(err, store.ErrRestoring)

			generation := e.remind(ofTheFront, 5)
			e.check(e.ReportProgress(e.ctx, front1.Name, store.Progress{Reached: store.Revision{Generation: generation, Number: 1 << 40}}))
			if g := e.join(joinRequest(1, 8)).Gateway; g.Mode != mode {
				t.Errorf("it booted %s", g.Mode)
			}
		})
	}
}

func TestAGatewayThatNobodyHasRememberedYetIsNotTakenForANewOne(t *testing.T) {
	e, _, _ := startFleet(t)
	before := e.memory()
	e.check(e.setMode(e.join(joinRequest(3, 7)), fleet.Drained))
	after := e.memory()
	e.wipe()

	e.remind(before, 5)
	_, err := e.Join(e.ctx, joinRequest(3, 8))
	e.expect(err, store.ErrRestoring)
	e.remind(after, 5)
	if g := e.join(joinRequest(3, 8)).Gateway; g.Mode != fleet.Drained {
		t.Errorf("it booted %s", g.Mode)
	}
}

func TestAGatewayIsNotSurelyDrainedIfAnyMemorySaysOtherwise(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.check(e.setMode(gw1, fleet.Drained))
	e.check(e.setMode(gw2, fleet.Drained))
	stale := e.memory()
	e.check(e.setMode(gw1, fleet.Serving))
	e.inEachOrder(stale, e.memory(), func() {
		if g := e.members().Gateways; g[0].SurelyDrained() || !g[1].SurelyDrained() {
			t.Errorf("only gw1 was undrained: %+v", g)
		}
	})
}
