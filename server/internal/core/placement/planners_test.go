package placement_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestADaemonsPlaceIsThatAmongThePlanners(t *testing.T) {
	var m fleet.Members
	var all []placement.Daemon
	for i := range 60 {
		g := fleet.Gateway{Peer: steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), Incarnation: 7}, Life: fleet.Alive, Mode: fleet.Serving}
		if i%7 == 0 {
			g.Life = fleet.Dead
		}
		m.Gateways, all = append(m.Gateways, g), append(all, placement.Daemon{Addr: g.Addr}, placement.Daemon{Addr: g.Addr, Front: true})
		if i < 10 {
			m.Fronts = append(m.Fronts, fleet.Front{Addr: g.Addr, Mode: fleet.Serving, Zone: []string{"a", "b"}[i/9]})
		}
	}
	planners, others := placement.Planners(m)
	if want := []placement.Daemon{all[3], all[19], all[5]}; !slices.Equal(planners[:3], want) {
		t.Errorf("the first planners are %v, want %v", planners[:3], want)
	}
	for _, d := range all {
		want := max(slices.Index(planners, d), slices.Index(others, d))
		if place, plans := placement.Place(m, d); place != want || plans != slices.Contains(planners, d) {
			t.Errorf("%v has place %d and plans: %v; want %d", d, place, plans, want)
		}
	}
}
