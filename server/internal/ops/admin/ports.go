package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// FailingPorts says why a gateway could not serve new clients at some of the ports where its servers listen.
func FailingPorts(s *wire.GatewayStatus) (reasons []string) {
	for _, port := range slices.Sorted(maps.Keys(s.GetPorts())) {
		if why := s.GetPorts()[port]; why != "" {
			reasons = append(reasons, why)
		}
	}
	return reasons
}

// FleetPorts has each port that some gateway can serve, with the name of one that can.
type FleetPorts map[uint32]string

// Add notes the ports that a gateway can serve.
func (f FleetPorts) Add(name string, s *wire.GatewayStatus) {
	for port, why := range s.GetPorts() {
		if why == "" && f[port] == "" {
			f[port] = name
		}
	}
}

// Unserved is FailingPorts, and the fleet's ports at which the gateway has no server. It says nothing of one that names no port at all.
func (f FleetPorts) Unserved(s *wire.GatewayStatus) []string {
	reasons := FailingPorts(s)
	for _, port := range slices.Sorted(maps.Keys(f)) {
		if _, has := s.GetPorts()[port]; !has && len(s.GetPorts()) > 0 {
			reasons = append(reasons, fmt.Sprintf("it has no server on port %d, as %s has", port, f[port]))
		}
	}
	return reasons
}

// noteUnserved reports the gateways that cannot serve some port.
func noteUnserved(all []GatewayStatus) {
	ports := FleetPorts{}
	for _, g := range all {
		if g.State == string(fleet.Serving) {
			ports.Add(g.Name, g.said)
		}
	}
	for i, g := range all {
		if g.State == string(fleet.Serving) || g.Buckets > 0 {
			all[i].Trouble = troubles(append([]string{g.Trouble}, ports.Unserved(g.said)...)...)
		}
	}
}
