package admin

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Roles is what a name stands for: a gateway, a front, or a host that is both.
type Roles struct {
	Gateway, Front         bool
	GatewayName, FrontName string // each daemon may have its own
	Addr                   netip.Addr
	Mode                   fleet.Mode // the gateway's, if it is one
}

// RolesOf looks a name up. Whatever else is at that address goes off with it, and so counts too.
func RolesOf(m fleet.Members, name string) (Roles, error) {
	g, isGateway := m.Named(name)
	f, isFront := m.FrontNamed(name)
	if !isGateway && !isFront {
		_, err := Find(m, name)
		return Roles{}, err
	}
	// A dead gateway's address may since have gone to another host.
	if i := slices.IndexFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Addr == f.Addr && g.Life != fleet.Dead }); !isGateway && i >= 0 {
		g, isGateway = m.Gateways[i], true
	}
	if i := slices.IndexFunc(m.Fronts, func(f fleet.Front) bool { return f.Addr == g.Addr }); !isFront && i >= 0 && g.Life != fleet.Dead {
		f, isFront = m.Fronts[i], true
	}
	return Roles{isGateway, isFront, g.Name, f.Name, cmp.Or(g.Addr, f.Addr), cmp.Or(g.Mode, f.Mode)}, nil
}

// Roles looks a name up in the store.
func (c *Client) Roles(ctx context.Context, name string) (Roles, error) {
	m, err := c.Members(ctx)
	if err != nil {
		return Roles{}, err
	}
	return RolesOf(m, name)
}

// NameAt returns the name of the host that has one of addrs, or "".
func NameAt(m fleet.Members, addrs []netip.Addr) string {
	if i := slices.IndexFunc(m.Gateways, func(g fleet.Gateway) bool { return slices.Contains(addrs, g.Addr) && g.Life != fleet.Dead }); i >= 0 {
		return m.Gateways[i].Name
	} else if i := slices.IndexFunc(m.Fronts, func(f fleet.Front) bool { return slices.Contains(addrs, f.Addr) }); i >= 0 {
		return m.Fronts[i].Name
	}
	return ""
}
