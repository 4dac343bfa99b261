package failover

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// NoneCanSucceed reports whether every gateway is down or drained. The fronts then reset the clients of the dead.
func NoneCanSucceed(m fleet.Members) bool {
	return slices.ContainsFunc(m.Gateways, fleet.Gateway.Down) && !slices.ContainsFunc(m.Gateways, mayWitness)
}

// Orphaning returns the dead, if no other gateway can have a connection. Any that began before m was read has then ended.
func Orphaning(m fleet.Members) []netip.Addr {
	mayHaveAny := func(g fleet.Gateway) bool {
		return g.Life != fleet.Dead && g.Incarnation != fleet.NeverBooted && (g.Incarnation == fleet.Missing || !g.SurelyDrained())
	}
	if slices.ContainsFunc(m.Gateways, mayHaveAny) {
		return nil
	}
	return m.Addrs(func(g fleet.Gateway) bool { return g.Life == fleet.Dead })
}
