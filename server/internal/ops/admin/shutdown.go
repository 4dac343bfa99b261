package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// ShutdownPatience is as long as relay-drain.service holds up a shutdown, unless it is changed.
	ShutdownPatience = 5 * time.Minute
	// absencePatience is how long it is held up for an agent that has never said what it has, on a host that seems to have no clients.
	absencePatience = 30 * time.Second
)

// A Shutdown is the drain of a host that is about to go down.
type Shutdown struct {
	Addrs    []netip.Addr  // the host's, by which it is found, since its name may have changed
	Deadline time.Duration // by default ShutdownPatience
	StaysUp  bool          // unless the drain succeeds, so it takes no risk with a client
	Serving  func()        // is called if the host serves when it begins
	// HasClients asks the host's kernel. It is given the VIPs, or nil if the store has not said what they are.
	HasClients func(vips []netip.Addr) bool
	Watch      func(Progress)
	Again      func(error) // is told why a try failed
}

// DrainForShutdown keeps trying until neither the agent nor the kernel has a client, or no gateway could take them.
// It fails if any try cut clients off. A host that can stay up also does so if the store needs it.
func (c *Client) DrainForShutdown(ctx context.Context, s Shutdown) error {
	if err := c.emptyHost(ctx, s); err != nil || !s.StaysUp {
		return err
	}
	return c.checkStoreCanSpareHost(ctx, s.Addrs, majorityPatience)
}

func (c *Client) emptyHost(ctx context.Context, s Shutdown) (failure error) {
	var cutOff error
	defer func() {
		if cutOff != nil && !errors.Is(failure, cutOff) {
			failure = errors.Join(cutOff, failure)
		}
	}()
	var roles Roles
	var alone, drained bool
	var vips []netip.Addr
	limit := cmp.Or(s.Deadline, ShutdownPatience)
	o := DrainOptions{By: fleet.ByShutdown, Deadline: time.Now().Add(JustUnder(limit)), staysUp: s.StaysUp}
	ctx, cancel := o.bound(ctx)
	defer cancel()
	try := func() error {
		m, err := c.Members(ctx)
		if err != nil {
			return err
		} else if roles, err = RolesAt(m, s.Addrs); err != nil {
			return err
		}
		s.Addrs = []netip.Addr{roles.Addr}
		front, _ := m.FrontNamed(roles.FrontName)
		alone, drained = isAlone(m, roles.GatewayName), roles.Mode == fleet.Drained && (!roles.Front || front.Mode == fleet.Drained)
		if roles.Mode == fleet.Serving {
			s.Serving()
		}
		if err = c.drainRoles(ctx, roles, o, s.Watch); err == nil {
			_, err = c.confirm(ctx, &host{Roles: roles}, o.By)
		}
		return err
	}
	var patience time.Duration
	for begun := time.Now(); ; time.Sleep(time.Second) {
		err := try()
		if err == nil {
			return nil
		} else if s.StaysUp && !MayRepeat(err) {
			return err
		} else if reason.CutOff.In(err) {
			cutOff = err
		}
		if s.StaysUp {
			o.FirstTry = begun
		}
		if vips == nil && roles.Addr.IsValid() {
			vips = c.vips(ctx)
		}
		// An agent may be slow to start, and then counts no connections until its workers have linked to it.
		if connections, answered := c.connectionsAt(ctx, s.Addrs); connections > 0 || s.HasClients(vips) {
			patience = limit
		} else if errors.Is(err, ErrNoNode) || !answered && drained {
			return nil // it has left the fleet, or was drained before its daemon stopped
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

// isAlone reports whether no other gateway is worth waiting for.
func isAlone(m fleet.Members, name string) bool {
	return !slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Name != name && g.MayTakeBuckets() })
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
			return int(s.Connections + s.Unattended + s.Stragglers), true
		}
	}
	return 0, false
}

// workerPatience is how long a boot waits for a worker, before it says so and is run again.
const workerPatience = time.Minute

// UndoShutdown lifts the orders that a host's shutdown placed, and returns those of others. If there are none, it has its gateway's
// share given back. It runs after every boot, since a gateway that lost power comes back empty too.
func (c *Client) UndoShutdown(ctx context.Context, addrs []netip.Addr, own fleet.Orders, watch func(Progress)) (left fleet.Orders, err error) {
	m, err := c.Members(ctx)
	if err != nil {
		return nil, err
	}
	roles, err := RolesAt(m, addrs)
	if err != nil {
		return nil, err
	}
	own = own.With(fleet.ByShutdown, fleet.ByLastShutdown)
	if roles.Gateway {
		if err := c.awaitWorker(ctx, roles, own); err != nil {
			return nil, err
		}
	}
	if err := insist(ctx, reachTimeout, c.store.AwaitMemories); err != nil {
		return nil, err
	}
	if left, err = c.Lift(ctx, cmp.Or(roles.GatewayName, roles.FrontName), own...); err != nil || len(left) > 0 {
		return left, err
	}
	return nil, c.Refill(ctx, []string{roles.GatewayName}, watch)
}

// awaitWorker needs none for a gateway that is to stay drained.
func (c *Client) awaitWorker(ctx context.Context, roles Roles, own fleet.Orders) error {
	return insist(ctx, workerPatience, func(ctx context.Context) error {
		if host, _ := c.Describe(ctx, Roles{Gateway: true, Addr: roles.Addr}); len(host.Orders.Without(own...)) > 0 {
			return nil
		}
		if s, _ := c.askOnce(ctx, fleet.Gateway{Peer: steering.Peer{Addr: roles.Addr}}); s.GetListeners() == 0 {
			return fmt.Errorf("no worker has reached the agent of %s", roles.GatewayName)
		}
		return nil
	})
}
