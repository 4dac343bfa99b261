package roll

import (
	"context"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// findLostTurns takes up the hosts that a roll had out when the store lost its record. Each still has that roll's order on its disk.
func (r *roll) findLostTurns(ctx context.Context) error {
	record := r.record.snapshot()
	if !record.AfterLoss {
		return nil
	}
	ports := r.commonPorts(ctx)
	return admin.Each(record.Gateways, func(_ int, name string) error {
		if record.Turns[name].Step != "" || r.inService(name) {
			return nil
		}
		roles, _ := admin.RolesOf(*r.members.Load(), name)
		if host, _ := r.fleet.Describe(ctx, roles); !host.Orders.Has(fleet.ByRoll) {
			return nil // if it is only off, the roll names it at its end
		}
		r.Say(name + ": the roll that the store lost had it out")
		return r.record.setTurn(ctx, name, fleet.Turn{Step: fleet.Patching, Front: roles.Front, OnlyFront: !roles.Gateway, Ports: ports})
	})
}

// commonPorts returns those that every serving gateway has. They stand in for a host's own, which its hook may have stopped.
func (r *roll) commonPorts(ctx context.Context) (common []uint16) {
	gateways := r.members.Load().Gateways
	served := make([][]uint16, len(gateways))
	_ = admin.Each(gateways, func(i int, g fleet.Gateway) error {
		if g.TakesBuckets() {
			s, _ := r.ask(ctx, g.Name)
			served[i] = s.ports()
		}
		return nil
	})
	for i, ports := range slices.DeleteFunc(served, func(ports []uint16) bool { return len(ports) == 0 }) {
		if i == 0 {
			common = ports
		} else {
			common = slices.DeleteFunc(common, func(port uint16) bool { return !slices.Contains(ports, port) })
		}
	}
	return common
}
