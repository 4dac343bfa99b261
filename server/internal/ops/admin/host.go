package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// ErrFrontStays says that a drain went no further than the host's front.
var ErrFrontStays = errors.New("it is not safe to power off")

// OrderDrain is what an operator's drain of a host begins with, so that the host's boot does not undo it.
func (c *Client) OrderDrain(ctx context.Context, name string) (Roles, error) {
	roles, err := c.Roles(ctx, name)
	if err != nil {
		return roles, err
	}
	return roles, c.setDrainOrdered(ctx, roles)
}

func (c *Client) setDrainOrdered(ctx context.Context, roles Roles) error {
	return insist(ctx, reachTimeout, func(ctx context.Context) error { return c.store.SetDrainOrdered(ctx, roles.Addr) })
}

// repeatOrder ends an operator's drain. A shutdown that began while the gateway still served has deleted the order.
func (c *Client) repeatOrder(ctx context.Context, roles Roles) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // a drain can finish without the store
	defer cancel()
	_ = c.setDrainOrdered(ctx, roles)
}

// forgetOrder deletes the order of a host that serves. The mode is read after the order, so that one which repeatOrder wrote stays.
func (c *Client) forgetOrder(ctx context.Context, roles Roles) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	return insist(ctx, reachTimeout, func(ctx context.Context) error {
		return c.store.ForgetDrainOrder(ctx, roles.Addr, func() (bool, error) {
			now, err := c.Roles(ctx, cmp.Or(roles.GatewayName, roles.FrontName))
			return now.Mode == fleet.Serving, err
		})
	})
}

// DrainHost drains a gateway, a front, or a host that is both. It returns nil only
// if no client would notice it go off. [Client.DrainToPowerOff] asks the store too.
func (c *Client) DrainHost(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	roles, err := c.OrderDrain(ctx, name)
	if err != nil {
		return err
	}
	return c.drainRoles(ctx, roles, o, watch)
}

// StartHostDrain is like DrainHost, but returns once its gateway's drain has begun.
func (c *Client) StartHostDrain(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	roles, err := c.OrderDrain(ctx, name)
	if err == nil && roles.Front {
		err = c.DrainFront(ctx, roles.FrontName) // which is too short to detach from
	}
	if err == nil && roles.Gateway {
		err = c.StartDrain(ctx, roles.GatewayName, o, watch)
	}
	if err == nil {
		c.repeatOrder(ctx, roles)
	}
	return err
}

func (c *Client) drainRoles(ctx context.Context, roles Roles, o DrainOptions, watch func(Progress)) error {
	begun := time.Now()
	if !roles.Front {
		return c.DrainWith(ctx, roles.GatewayName, o, watch)
	}

	// The front goes first, so that the gateway's drain need not wait for its table.
	watch(Progress{Phase: "withdrawing the front"})
	withdrawing := ctx
	if o.Within > 0 {
		var cancel context.CancelFunc
		withdrawing, cancel = context.WithTimeout(ctx, o.Within)
		defer cancel()
	}
	if err := c.DrainFront(withdrawing, roles.FrontName); err != nil {
		return fmt.Errorf("%w: %w", ErrFrontStays, err)
	}
	spent := time.Since(begun)
	if !roles.Gateway {
		watch(Progress{Phase: "done", Seconds: spent.Seconds()})
		return nil
	}
	if o.Within > 0 {
		o.Within = max(o.Within-spent, time.Nanosecond)
	}
	err := c.DrainWith(ctx, roles.GatewayName, o, func(p Progress) { p.Seconds += spent.Seconds(); watch(p) })
	if err == nil {
		return c.DrainFront(ctx, roles.FrontName) // the front that it relied on may have gone meanwhile
	} else if g, failure := c.find(ctx, roles.GatewayName); failure == nil && g.Mode == fleet.Serving {
		err = errors.Join(err, c.UndrainFront(ctx, roles.FrontName)) // the gateway refused, so the host stays as it was
	}
	return err
}

// UndrainHost undoes DrainHost.
func (c *Client) UndrainHost(ctx context.Context, name string) error {
	roles, err := c.Roles(ctx, name)
	if err == nil && roles.Gateway {
		err = c.Undrain(ctx, roles.GatewayName)
	}
	if err == nil && roles.Front {
		err = c.UndrainFront(ctx, roles.FrontName)
	}
	return err
}

// CancelHost stops a gateway's drain or move, or a front's drain, and leaves the host serving.
func (c *Client) CancelHost(ctx context.Context, name string) (p Progress, err error) {
	m, err := c.Members(ctx)
	if err != nil {
		return p, err
	}
	roles, err := RolesOf(m, name)
	if err != nil {
		return p, err
	}
	f, isFront := m.FrontNamed(roles.FrontName)
	g, isGateway := m.Named(roles.GatewayName)
	onlyTheFront := isFront && f.Mode != fleet.Serving && (!isGateway || g.Mode == fleet.Serving)
	switch {
	case isFront && !isGateway && f.Mode != fleet.Draining:
		return p, fmt.Errorf("%s is %s, and no drain is running", name, f.Mode)
	case onlyTheFront:
		return Progress{Phase: "cancelled"}, c.UndrainFront(ctx, roles.FrontName)
	}
	if p, err = c.Cancel(ctx, roles.GatewayName); err == nil && isFront {
		err = c.UndrainFront(ctx, roles.FrontName)
	}
	return p, err
}

// DryRunHost lists what stands in the way of DrainHost.
func (c *Client) DryRunHost(ctx context.Context, name string, to []string) (DryRunReport, error) {
	forecast := DryRunReport{Targets: []string{}, Blockers: []Blocker{}}
	m, err := c.Members(ctx)
	if err != nil {
		return forecast, err
	}
	roles, err := RolesOf(m, name)
	if err == nil && roles.Gateway {
		forecast, err = c.DryRun(ctx, roles.GatewayName, to)
	}
	if f, isFront := m.FrontNamed(roles.FrontName); err == nil && isFront {
		if err := c.checkFrontCanGo(ctx, m, f); err != nil {
			forecast.Blockers = append(forecast.Blockers, Blocker{"its front cannot be withdrawn", err.Error()})
		}
	}
	if err == nil && c.hasVoter(ctx, roles) {
		if _, err := c.checkStoreCanSpare(ctx, roles, 0); err != nil {
			forecast.Blockers = append(forecast.Blockers, Blocker{"the store needs its member", err.Error()})
		}
	}
	return forecast, err
}
