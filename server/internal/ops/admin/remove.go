package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// removalPatience outlasts the last lease of a drained gateway, and the sharing of its buckets.
const removalPatience = 30 * time.Second

var errLeaseMayLast = errors.New("not every front has confirmed that its lease is over; see 'relay status', or run 'relay dead' if its host is off")

var errMayCarry = errors.New("it is not drained, and may still carry packets; start its daemon and drain it, or power it off")

// A refusal is a reason that waiting will not change.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// RemoveGateway takes a gateway out of the fleet for good, if no client can depend on it.
// It returns the roles that its host's certificates keep, since the host still plays others.
func (c *Client) RemoveGateway(ctx context.Context, name string) (kept fleet.Roles, err error) {
	g, err := c.find(ctx, name)
	if err != nil {
		return 0, err
	}
	return c.remove(ctx, name, g.Addr, fleet.GatewayRole, func(ctx context.Context) error {
		m, err := c.Members(ctx)
		if now, known := m.Named(name); err != nil || !known && m.IsDead(g.Peer) {
			return err // or nil, for an earlier try did land
		} else if known {
			return c.stepToRemoval(ctx, now)
		}
		return store.ErrRestoring
	})
}

func (c *Client) stepToRemoval(ctx context.Context, g fleet.Gateway) error {
	switch {
	case g.Incarnation == fleet.NeverBooted:
		return refusal{fmt.Errorf("it has never booted, and nobody else may take its first buckets; start an agent at %v, and drain it", g.Addr)}
	case g.Life == fleet.Dead:
		return c.store.RemoveGateway(ctx, g)
	case g.Life == fleet.Dying:
		return errLeaseMayLast
	}
	if s, err := c.askOnce(ctx, g); err == nil && g.Mode == fleet.Drained {
		return refusal{errors.New("its agent is running, and would join again; power it off, or stop the agent")}
	} else if err == nil {
		return refusal{fmt.Errorf("it is %s, with %d connections; run 'relay drain %s', and then power it off", g.Mode, s.Connections, g.Name)}
	} else if g.Mode != fleet.Drained {
		return fmt.Errorf("it is not drained, and the fleet has not found it dead, so it may have clients; "+
			"start its agent and drain it, or power it off and run 'relay dead %s'", g.Name)
	}
	if err := c.store.Retire(ctx, g.Name); err != nil {
		return err
	}
	return errLeaseMayLast
}

// RemoveFront is RemoveGateway for a front, which must carry no packets.
func (c *Client) RemoveFront(ctx context.Context, f fleet.Front) (kept fleet.Roles, err error) {
	return c.remove(ctx, f.Name, f.Addr, fleet.FrontRole, func(ctx context.Context) error {
		if _, err := c.AskFront(ctx, f); err == nil {
			return refusal{fmt.Errorf("its daemon is running, and would join again; run 'relay drain %s', and then stop that", f.Name)}
		}
		all, err := c.store.Fronts(ctx)
		now, known := all.FrontNamed(f.Name)
		if err != nil || !known {
			return err // or nil, for an earlier try did land
		}
		if now.Mode != fleet.Drained {
			wait, cancel := context.WithTimeout(ctx, reachTimeout)
			defer cancel()
			if unheard, err := c.store.AwaitFronts(wait); !slices.Contains(unheard, now) {
				return errors.Join(errMayCarry, err)
			}
			// One that is only cut from the other fronts still gets packets from the routers, and the gates would drop them.
			if e, err := c.store.Evidence(ctx); err != nil || !e.PassesOver(f.Name) {
				return errors.Join(errMayCarry, err)
			}
		}
		return all.Remove(ctx, f.Name)
	})
}

// remove tries until it succeeds or is refused, since what has just been turned off takes a while to be missed.
func (c *Client) remove(ctx context.Context, name string, host netip.Addr, role fleet.Roles, try func(context.Context) error) (kept fleet.Roles, _ error) {
	if err := insist(ctx, removalPatience, try); err != nil {
		return 0, fmt.Errorf("%s cannot be removed: %w", name, err)
	}
	m, err := c.Members(ctx)
	if err == nil {
		if !m.HasNodeAt(host) {
			c.dropOrder(ctx, host)
		}
		kept = c.rolesLeft(ctx, m, host, role)
		err = c.revoke(ctx, host.String(), fleet.AllRoles&^kept)
	}
	if err != nil {
		return 0, fmt.Errorf("%s is removed, but its certificate still works: %w; run 'relay certs revoke %v'", name, err, host)
	}
	if kept.HasAny(fleet.GatewayRole | fleet.FrontRole) {
		return kept, nil // it would only read the new key
	}
	if err := c.Rekey(ctx); err != nil && !errors.Is(err, ErrTooOldToRekey) {
		return kept, fmt.Errorf("%s is removed and its certificate is revoked, but %w", name, err)
	}
	return kept, nil
}
