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
	var zones []string
	var sameZone []Daemon
	for _, f := range m.Fronts {
		if host, shared := m.At(f.Addr); f.Mode == fleet.Drained || shared && host.Down() {
			continue
		} else if slices.Contains(zones, f.Zone) {
			sameZone = append(sameZone, Daemon{f.Addr, true})
		} else {
			zones, planners = append(zones, f.Zone), append(planners, Daemon{f.Addr, true})
		}
	}
	planners = append(planners, sameZone...)
	planners = planners[:min(len(planners), PlanningFronts)]

	for _, g := range m.Gateways {
		if !g.Down() && g.Mode != fleet.Drained && g.Incarnation != fleet.NeverBooted && g.Incarnation != fleet.Missing {
			others = append(others, Daemon{Addr: g.Addr})
		}
	}
	// Neighbours tend to fail together.
	slices.SortFunc(others, func(a, b Daemon) int { return cmp.Compare(scatter(a.Addr), scatter(b.Addr)) })
	n := min(len(others), PlanningAgents)
	return append(planners, others[:n]...), others[n:]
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
