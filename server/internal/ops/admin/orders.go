package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// A hostMethod is one of a [wire.HostClient].
type hostMethod func(wire.HostClient, context.Context, *wire.Parties, ...grpc.CallOption) (*wire.HostState, error)

// callHost asks the daemon of a host's front, or of its gateway. It does without the store, as the end of a drain must.
func (c *Client) callHost(ctx context.Context, roles Roles, front bool, method hostMethod, by ...fleet.Party) (s *wire.HostState, err error) {
	pool, addr, who, command := c.agents, roles.Addr, "the agent of "+roles.GatewayName, "agent"
	if front {
		pool, addr, who, command = c.fronts, roles.FrontAddr, "the daemon of the front "+roles.FrontName, "front"
	}
	ctx, cancel := context.WithTimeout(wire.OnBehalfOf(ctx, operator()), 3*reachTimeout) // an undrain waits for the store
	defer cancel()
	err = pool.Call(addr, func(conn grpc.ClientConnInterface) (err error) {
		s, err = method(wire.NewHostClient(conn), ctx, wire.EncodeOrders(by))
		return err
	})
	switch why := wire.DecodeFailure(err); {
	case err == nil:
		return s, nil
	case errors.Is(ctx.Err(), context.Canceled):
		return nil, ctx.Err()
	case status.Code(err) == codes.PermissionDenied:
		return nil, refusal{fmt.Errorf("%s refuses: %s", who, status.Convert(err).Message())}
	case why.Code == reason.LockedOut:
		return nil, refusal{fmt.Errorf("%s: %w", who, why)}
	case why.Given():
		return nil, fmt.Errorf("%s: %w", who, why)
	}
	return nil, fmt.Errorf("%w %s at %v (%s); check that the host is up and runs 'relay %s', then try again",
		errCannotReach, who, addr, status.Convert(err).Message(), command)
}

// order places a party's order with one daemon, and returns all that it has: none if it serves.
func (c *Client) order(ctx context.Context, roles Roles, front bool, by fleet.Party) (all fleet.Orders, err error) {
	err = insist(ctx, reachTimeout, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		s, err := c.callHost(ctx, roles, front, wire.HostClient.Order, cmp.Or(by, fleet.ByOperator))
		all = wire.DecodeOrders(s.GetOrderedBy())
		return err
	})
	return all, err
}

var errUndrained error = reason.Cancelled.Because("it has just been put back in service; drain it again")

// confirm ends a drain. From then on, only an operator's undrain overrides that party's order.
func (c *Client) confirm(ctx context.Context, h *host, by fleet.Party) (all fleet.Orders, err error) {
	for _, front := range h.daemons() {
		orders, err := c.order(ctx, h.Roles, front, by)
		if err != nil {
			return nil, err
		} else if len(orders) == 0 {
			return nil, errUndrained
		}
		all = all.With(orders...)
	}
	if cmp.Or(by, fleet.ByOperator) == fleet.ByOperator {
		err = c.keepOrder(ctx, h.Roles, all, h.kept.Load())
	}
	return all, err
}

// A Description is what a host's daemons say of it.
type Description struct {
	Orders            fleet.Orders // for whom it is drained
	Addrs             []netip.Addr
	Listeners         []netip.AddrPort // on any of those alone
	DrainsAtShutdown  bool
	ShutdownScheduled bool
	BootedAfter       time.Time // by this host's clock; zero if unknown
}

// Describe returns as much as it was told, also with an error.
func (c *Client) Describe(ctx context.Context, roles Roles) (d Description, err error) {
	d.Addrs = []netip.Addr{roles.Addr, roles.FrontAddr}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout/2)
	defer cancel()
	for _, front := range roles.daemons() {
		asked := time.Now()
		s, failure := c.callHost(ctx, roles, front, wire.HostClient.Describe)
		if uptime := time.Duration(s.GetUptimeNs()); uptime > 0 {
			d.BootedAfter = asked.Add(-uptime)
		}
		err = errors.Join(err, failure)
		d.Orders, d.DrainsAtShutdown = d.Orders.With(wire.DecodeOrders(s.GetOrderedBy())...), d.DrainsAtShutdown || s.GetDrainsAtShutdown()
		d.ShutdownScheduled = d.ShutdownScheduled || s.GetShutdownScheduled()
		for _, text := range s.GetAddrs() {
			addr, _ := netip.ParseAddr(text) // no member is at the zero one
			d.Addrs = append(d.Addrs, addr)
		}
		for _, text := range s.GetListeners() {
			if at, _ := netip.ParseAddrPort(text); at.IsValid() && !slices.Contains(d.Listeners, at) {
				d.Listeners = append(d.Listeners, at)
			}
		}
	}
	return d, err
}

// Lift ends those parties' orders, and returns the others. If there are none, the host serves.
func (c *Client) Lift(ctx context.Context, name string, by ...fleet.Party) (left fleet.Orders, err error) {
	roles, err := c.Roles(ctx, name)
	if err == nil {
		err = c.deliverOrder(ctx, roles)
	}
	if err != nil {
		return nil, err
	}
	for _, front := range roles.daemons() {
		var s *wire.HostState
		if err := insist(ctx, reachTimeout, func(ctx context.Context) (err error) {
			s, err = c.callHost(ctx, roles, front, wire.HostClient.Lift, by...)
			return err
		}); err != nil {
			return nil, err
		}
		left = left.With(wire.DecodeOrders(s.GetOrderedBy())...)
	}
	if len(left) == 0 && roles.Front {
		err = c.changeFront(ctx, roles.FrontName, reachTimeout, c.checkAnnounced)
	}
	return left, err
}

// checkNoRoll fails while a roll has the host out. Its hook may replace the disk, and the operator's order with it.
func (c *Client) checkNoRoll(ctx context.Context, name string, roles Roles) error {
	var roll fleet.Roll
	if err := insist(ctx, reachTimeout, func(ctx context.Context) (err error) { roll, err = c.store.Roll(ctx); return err }); err != nil {
		return fmt.Errorf("a roll may have it out: %w", err)
	}
	if out := roll.Out(); out[roles.GatewayName] != "" || out[roles.FrontName] != "" {
		return errors.New("a roll has it out. Drain it again after its turn; or, if that roll has stopped, forget it with 'relay roll --abandon'")
	}
	now, err := c.Roles(ctx, name) // that turn may have ended just now
	if err == nil && now.Mode == fleet.Serving {
		return errUndrained
	}
	return err
}
