package store_test

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// No front need remember it: they may all have booted since.
func TestTheDeadStayDeadThoughTheStoreIsWiped(t *testing.T) {
	for name, deadIsFirst := range map[string]bool{"it is marked dying": false, "it is marked dying again": true} {
		t.Run(name, func(t *testing.T) {
			e, _, gw2 := startFleet(t)
			itsOwn := e.memory()
			e.check(e.DeclareDead(e.ctx, gw2.Gateway))
			successors := e.memory()
			e.wipe()

			e.remind(itsOwn, 1)
			if deadIsFirst {
				e.join(rejoin(gw2))
			}
			e.remind(successors, 2)
			_, err := e.Join(e.ctx, rejoin(gw2))
			e.expect(err, store.ErrDead)
			if g, _ := e.members().Named("gw2"); g.Peer == gw2.Gateway.Peer && g.Life == fleet.Alive {
				t.Errorf("it is %+v", g)
			}
		})
	}
}

// A front that has rebooted knows only what the store says.
func TestADeathOutlastsTheLossOfTheStore(t *testing.T) {
	e, _, gw2 := startFleet(t)
	stale := e.memory()
	e.check(e.DeclareDead(e.ctx, gw2.Gateway))
	for loss := range 2 {
		fresh := e.memory()
		e.wipe()
		e.remind(stale, 1)
		e.remind(fresh, 1)
		if m := e.members(); !slices.Contains(m.Barred(), gw2.Gateway.Peer) {
			t.Fatalf("after loss %d, nothing says that gw2 is dead: %+v", loss+1, m)
		}
	}
}
