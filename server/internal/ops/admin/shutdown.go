package admin

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

const (
	// shutdownPatience is as long as relay-drain.service holds up a shutdown.
	shutdownPatience = 5 * time.Minute
	// absencePatience is how long it is held up for an agent that has never said what it has, on a host that seems to have no clients.
	absencePatience = 30 * time.Second
)

// A Shutdown is the drain of a host that will go down whatever comes of it.
type Shutdown struct {
	Addrs   []netip.Addr               // at which its agent may be, for when the store cannot say
	Name    func(fleet.Members) string // finds the host
	Serving func()                     // is called if the drain is the shutdown's own
	// HasClients asks the host's kernel. It is given the VIPs, or nil if the store has not said what they are.
	HasClients func(vips []netip.Addr) bool
	Watch      func(Progress)
	Again      func(error) // is told why a try failed
}

// DrainForShutdown keeps trying until neither the agent nor the kernel has a client, or no gateway could take them.
func (c *Client) DrainForShutdown(ctx context.Context, s Shutdown) error {
	var roles Roles
	var alone bool
	var vips []netip.Addr
	try := func() error {
		m, err := c.Members(ctx)
		if err != nil {
			return err
		} else if roles, err = RolesOf(m, s.Name(m)); err != nil {
			return err
		}
		s.Addrs = []netip.Addr{roles.Addr}
		alone = isAlone(m, roles.GatewayName)
		if roles.Mode == fleet.Serving {
			_ = c.forgetOrder(ctx, roles) // or else it stays drained, which is better than not draining
			s.Serving()
		}
		if err = c.drainRoles(ctx, roles, DrainOptions{GoingDown: true}, s.Watch); errors.Is(err, ErrFrontStays) && roles.Gateway {
			err = errors.Join(err, c.DrainWith(ctx, roles.GatewayName, DrainOptions{GoingDown: true}, s.Watch))
		}
		return err
	}
	var patience time.Duration
	for begun := time.Now(); ; time.Sleep(time.Second) {
		err := try()
		if err == nil {
			return nil
		}
		if vips == nil && roles.Addr.IsValid() {
			vips = c.vips(ctx)
		}
		// An agent may be slow to start, and then counts no connections until its workers have linked to it.
		if connections, answered := c.connectionsAt(ctx, s.Addrs); connections > 0 || s.HasClients(vips) {
			patience = shutdownPatience
		} else if answered {
			return err
		} else if roles.Gateway {
			patience = max(patience, absencePatience)
		}
		if alone || ctx.Err() != nil || time.Since(begun) > patience {
			return err
		}
		s.Again(err)
	}
}

// isAlone reports whether no other gateway is worth waiting for. One that is unheard, or missing from a wiped store, may be back in a moment.
func isAlone(m fleet.Members, name string) bool {
	return !slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool {
		return g.Name != name && g.Life == fleet.Alive && g.Mode == fleet.Serving && g.Incarnation != fleet.NeverBooted
	})
}

func (c *Client) vips(ctx context.Context) []netip.Addr {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	layout, _ := c.store.Layout(ctx)
	return layout.VIPs
}

// connectionsAt asks the agent that is at any of addrs.
func (c *Client) connectionsAt(ctx context.Context, addrs []netip.Addr) (connections int, answered bool) {
	for _, addr := range addrs {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		s, err := c.agents.Status(ctx, addr)
		if cancel(); err == nil {
			return int(s.Connections + s.Stragglers), true
		}
	}
	return 0, false
}

// UndoShutdown undrains a host, unless an operator has asked for its drain since it shut down.
func (c *Client) UndoShutdown(ctx context.Context, name string) (undone bool, err error) {
	roles, err := c.Roles(ctx, name)
	if err != nil {
		return false, err
	}
	if ordered, err := c.store.DrainOrdered(ctx, roles.Addr); err != nil || ordered {
		return false, err
	}
	if err := c.UndrainHost(ctx, name); err != nil {
		return false, err
	}
	ordered, err := c.store.DrainOrdered(ctx, roles.Addr)
	if ordered { // at this very moment
		err = c.drainRoles(ctx, roles, DrainOptions{}, func(Progress) {})
	}
	return err == nil && !ordered, err
}
