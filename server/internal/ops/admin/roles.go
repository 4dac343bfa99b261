package admin

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Roles is what a name stands for: a gateway, a front, or a host that is both.
type Roles struct {
	Gateway, Front         bool
	GatewayName, FrontName string     // each daemon may have its own
	Addr, FrontAddr        netip.Addr // the first is the gateway's, if it is one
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
	return Roles{isGateway, isFront, g.Name, f.Name, cmp.Or(g.Addr, f.Addr), f.Addr, cmp.Or(g.Mode, f.Mode)}, nil
}

// daemons says, for each that the host has, whether it is the front's. The gateway's comes first.
func (r Roles) daemons() []bool {
	return slices.DeleteFunc([]bool{false, true}, func(front bool) bool { return front && !r.Front || !front && !r.Gateway })
}

// Roles looks a name up in the store.
func (c *Client) Roles(ctx context.Context, name string) (Roles, error) {
	m, err := c.membersFor(ctx, name)
	if err != nil {
		return Roles{}, err
	}
	return RolesOf(m, name)
}

// ErrNoNode says that a host is neither a gateway nor a front.
var ErrNoNode = errors.New("the fleet has no living gateway and no front at this host's addresses")

// RolesAt looks up the host that has one of addrs.
func RolesAt(m fleet.Members, addrs []netip.Addr) (Roles, error) {
	if i := slices.IndexFunc(m.Gateways, func(g fleet.Gateway) bool { return slices.Contains(addrs, g.Addr) && g.Life != fleet.Dead }); i >= 0 {
		return RolesOf(m, m.Gateways[i].Name)
	} else if i := slices.IndexFunc(m.Fronts, func(f fleet.Front) bool { return slices.Contains(addrs, f.Addr) }); i >= 0 {
		return RolesOf(m, m.Fronts[i].Name)
	}
	return Roles{}, ErrNoNode
}
