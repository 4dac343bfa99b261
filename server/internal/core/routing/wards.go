package routing

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Stale steering costs nothing while every gateway forwards. Once one is down, a front with no daemon
// would go on sending it clients. It can neither learn better nor withdraw, so another front tells its kernel.

// NeedsClaims reports whether a front with stale steering may be losing clients.
func NeedsClaims(m fleet.Members) bool {
	return slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Down() && !g.SurelyDrained() })
}

// Wards returns those of the fronts that follow this one, in order, that it must tell. They end at
// the first that can tell the rest, so that few fronts tell each. view returns nil if no daemon answers.
func Wards(following []fleet.Front, view func(fleet.Front) *View) (wards []fleet.Front) {
	for _, f := range following {
		if v := view(f); v == nil {
			wards = append(wards, f)
		} else if v.HasStore {
			break
		}
	}
	return wards
}
