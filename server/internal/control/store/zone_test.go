package store_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestARecordHasTheZoneOfItsLatestDaemon(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.check(e.setMode(gw1, fleet.Draining))
	all := e.addFronts("a")
	e.check(all.Put(e.ctx, drained(all.Fronts[0])))
	for _, life := range []struct {
		incarnation uint64
		zone        string
	}{{7, "east"}, {8, "west"}, {8, ""}} {
		a, f := joinRequest(1, life.incarnation), all.Fronts[0]
		a.Zone, f.Zone = life.zone, life.zone
		e.check(e.join(a).Check(e.ctx))
		e.check(e.AddFront(e.ctx, f))
		m := e.members()
		if g, f := m.Gateways[0], m.Fronts[0]; g.Zone != life.zone || f.Zone != life.zone || g.Mode != fleet.Draining || f.Mode != fleet.Drained {
			t.Errorf("in zone %q they are %+v and %+v", life.zone, g, f)
		}
	}
}
