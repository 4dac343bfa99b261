package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// ErrFrontStays says that a host's front could not be withdrawn.
var ErrFrontStays = errors.New("it is not safe to power off")

// DrainHost drains a gateway, a front, or a host that is both. It returns nil only
// if no client would notice it go off. [Client.DrainToPowerOff] asks the store too.
func (c *Client) DrainHost(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	ctx, cancel := o.bound(ctx)
	defer cancel()
	hosts, err := c.lookUp(ctx, []string{name}, &o)
	if err != nil {
		return err
	}
	if err = c.drainRoles(ctx, hosts[0].Roles, o, watch); err == nil {
		_, err = c.confirm(ctx, hosts[0], o.By)
	}
	return err
}

// StartHostDrain is like DrainHost, but returns once its gateway's drain has begun. The others are drained with it.
func (c *Client) StartHostDrain(ctx context.Context, name string, o DrainOptions, watch func(Progress), others ...string) error {
	ctx, cancel := o.bound(ctx)
	defer cancel()
	hosts, err := c.lookUp(ctx, append([]string{name}, others...), &o)
	if err != nil {
		return err
	}
	return c.together(ctx, hosts, watch, func(h *host, watch func(Progress)) (err error) {
		var front errgroup.Group
		if h.Front {
			front.Go(func() error { return c.DrainFront(ctx, h.FrontName, o.By) }) // which is too short to detach from
		}
		if h.Gateway && (!o.Deadline.IsZero() || front.Wait() == nil) {
			err = c.StartDrain(ctx, h.GatewayName, o, watch)
		}
		if err = errors.Join(err, front.Wait()); err == nil {
			_, err = c.confirm(ctx, h, o.By)
		}
		return err
	})
}

func (c *Client) drainRoles(ctx context.Context, roles Roles, o DrainOptions, watch func(Progress)) error {
	begun := time.Now()
	if !roles.Front {
		return c.drainGateway(ctx, roles, o, watch)
	} else if roles.Gateway && !o.Deadline.IsZero() {
		return c.drainSideBySide(ctx, roles, o, watch)
	}

	// The front goes first, so that the gateway's drain need not wait for its table.
	watch(Progress{Phase: "withdrawing the front", Uncounted: roles.Gateway})
	var due time.Time
	if o.Within > 0 {
		due = begun.Add(o.Within)
	}
	withdrawing, cancel := DrainOptions{Deadline: due}.bound(ctx)
	defer cancel()
	if err := c.DrainFront(withdrawing, roles.FrontName, o.By); err != nil {
		return fmt.Errorf("%w: %w", ErrFrontStays, err)
	}
	spent := time.Since(begun)
	if !roles.Gateway {
		watch(Progress{Phase: Done, Seconds: spent.Seconds()})
		return nil
	}
	if o.Within > 0 {
		o.Within = max(o.Within-spent, time.Nanosecond)
	}
	err := c.drainGateway(ctx, roles, o, func(p Progress) { p.Seconds += spent.Seconds(); watch(p) })
	if err == nil {
		return c.DrainFront(ctx, roles.FrontName, o.By) // the front that it relied on may have gone meanwhile
	} else if g, failure := c.find(ctx, roles.GatewayName); failure == nil && g.Mode == fleet.Serving {
		err = errors.Join(err, c.undrainFront(ctx, roles.FrontName, due)) // the gateway refused, so the host stays as it was
	}
	return err
}

// drainSideBySide does not let the routers use up the gateway's time.
func (c *Client) drainSideBySide(ctx context.Context, roles Roles, o DrainOptions, watch func(Progress)) error {
	withdrawn := make(chan error, 1)
	go func() { withdrawn <- c.DrainFront(ctx, roles.FrontName, o.By) }()
	err := c.drainGateway(ctx, roles, o, watch)
	stays := <-withdrawn
	if stays == nil && err == nil {
		stays = c.DrainFront(ctx, roles.FrontName, o.By) // the front that it relied on may have gone meanwhile
	}
	if stays != nil {
		return errors.Join(err, fmt.Errorf("%w: %w", ErrFrontStays, stays))
	}
	return err
}

// UndrainHost is an operator's undrain, which ends every party's order.
func (c *Client) UndrainHost(ctx context.Context, name string) error {
	roles, err := c.Roles(ctx, name)
	if err == nil && roles.Gateway {
		err = c.Undrain(ctx, roles.GatewayName)
	}
	if err == nil && roles.Front {
		err = c.UndrainFront(ctx, roles.FrontName)
	}
	if err == nil {
		c.dropOrder(ctx, roles.Addr)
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
		p.Phase = "cancelled"
	default:
		p, err = c.Cancel(ctx, roles.GatewayName)
	}
	if err == nil && isFront {
		err = c.UndrainFront(ctx, roles.FrontName)
	}
	if err == nil {
		c.dropOrder(ctx, roles.Addr)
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
	if err != nil {
		return forecast, err
	}
	host, _ := c.Describe(ctx, roles) // a silent daemon is a blocker already
	if err := c.checkStoreCanSpareHost(ctx, host.Addrs, 0); err != nil {
		forecast.Blockers = append(forecast.Blockers, Blocker{"the store needs its member", err.Error()})
	}
	return forecast, nil
}
