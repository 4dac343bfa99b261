package placement

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// How many daemons plan. Fronts come first, since their CPU and memory hold up no handoff.
const (
	PlanningFronts = 3
	PlanningAgents = 16
)

// A Daemon is a front's or a gateway's. One host may run both.
type Daemon struct {
	Addr  netip.Addr
	Front bool
}

// Planners returns those who read the whole fleet, in the order in which they act, and then the other agents that
// could. It depends on the members alone, and one that leaves makes room for the next without moving the rest.
func Planners(m fleet.Members) (planners, others []Daemon) {
	for _, g := range m.Gateways {
		if mayPlan(g) {
			others = append(others, Daemon{Addr: g.Addr})
		}
	}
	// Neighbours tend to fail together.
	slices.SortFunc(others, func(a, b Daemon) int { return cmp.Compare(scatter(a.Addr), scatter(b.Addr)) })
	n := min(len(others), PlanningAgents)
	return append(planningFronts(m), others[:n]...), others[n:]
}

// Place returns d's index among the [Planners], or else among the others, where -1 is none. It sorts nothing, for every daemon asks at every change.
func Place(m fleet.Members, d Daemon) (index int, plans bool) {
	fronts := planningFronts(m)
	if d.Front {
		index = slices.Index(fronts, d)
		return index, index >= 0
	}
	own, listed := scatter(d.Addr), false
	for _, g := range m.Gateways {
		if !mayPlan(g) {
			continue
		} else if listed = listed || g.Addr == d.Addr; scatter(g.Addr) < own {
			index++
		}
	}
	switch {
	case !listed:
		return -1, false
	case index < PlanningAgents:
		return len(fronts) + index, true
	}
	return index - PlanningAgents, false
}

func mayPlan(g fleet.Gateway) bool {
	return !g.Down() && g.Mode != fleet.Drained && g.Incarnation != fleet.NeverBooted && g.Incarnation != fleet.Missing
}

func planningFronts(m fleet.Members) (planners []Daemon) {
	var zones []string
	var sameZone []Daemon
	for _, f := range m.Fronts {
		if len(sameZone) >= PlanningFronts && slices.Contains(zones, f.Zone) {
			continue
		} else if host, shared := m.At(f.Addr); f.Mode == fleet.Drained || shared && host.Down() {
			continue
		} else if slices.Contains(zones, f.Zone) {
			sameZone = append(sameZone, Daemon{f.Addr, true})
		} else {
			zones, planners = append(zones, f.Zone), append(planners, Daemon{f.Addr, true})
		}
	}
	planners = append(planners, sameZone...)
	return planners[:min(len(planners), PlanningFronts)]
}

func scatter(addr netip.Addr) uint64 {
	bytes := addr.As16()
	return mix(binary.BigEndian.Uint64(bytes[8:]))
}

// mix is SplitMix64's.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
