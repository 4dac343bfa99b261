package routing

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Stale steering costs nothing while every gateway forwards. Once one is down, or has rebooted and forgotten
// where to, a front with no daemon would go on sending it clients. It can neither learn better nor withdraw, so another front tells its kernel.

// NeedsClaims reports whether a front whose steering is older than m may be losing clients.
// It goes on losing them after the gateway is back or removed. One that is draining may lose power before its drain ends.
func NeedsClaims(before, m fleet.Members) bool {
	return len(m.DeadSince(before)) > 0 || slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool {
		return g.Mode == fleet.Draining || g.Down() && !g.SurelyDrained()
	})
}

// Wards returns those of the fronts that follow this one, in order, that it must tell. They end at
// the first that can tell the rest, so that few fronts tell each. view returns nil if no daemon answers.
// A daemon without the store is no better than none, but while this one lacks it too it has nothing to tell.
// Nor does it steer such a front round a gateway that only this one has lost. Those may have to be told later.
func Wards(self View, following []fleet.Front, view func(fleet.Front) *View) (wards, later []fleet.Front) {
	for _, f := range following {
		if v := view(f); v != nil && v.HasStore {
			break
		} else if v == nil || self.HasStore && v.missesAllOf(self) {
			wards = append(wards, f)
		} else if self.HasStore {
			later = append(later, f)
		}
	}
	return wards, later
}

func (v View) missesAllOf(other View) bool {
	reaches := func(name string) bool { return !slices.Contains(v.Names, name) }
	return v.Unheard >= other.Unheard && !slices.ContainsFunc(other.Names, reaches)
}
