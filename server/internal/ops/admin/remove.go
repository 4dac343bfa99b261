package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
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
	return c.remove(ctx, name, g.Addr, fleet.GatewayRole, func(ctx context.Context, revoked revocations) error {
		m, err := c.Members(ctx)
		if now, known := m.Named(name); err != nil || !known && m.IsDead(g.Peer) {
			return err // or nil, for an earlier try did land
		} else if known {
			return c.stepToRemoval(ctx, now, revoked)
		}
		return store.ErrRestoring
	})
}

func (c *Client) stepToRemoval(ctx context.Context, g fleet.Gateway, revoked revocations) error {
	switch {
	case g.Incarnation == fleet.NeverBooted:
		return refusal{fmt.Errorf("it has never booted, and nobody else may take its first buckets; start an agent at %v, and drain it", g.Addr)}
	case g.Life == fleet.Dead:
		return c.store.RemoveGateway(ctx, g, revoked()...)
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
	return c.remove(ctx, f.Name, f.Addr, fleet.FrontRole, func(ctx context.Context, revoked revocations) error {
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
		return all.Remove(ctx, f.Name, revoked()...)
	})
}

// revocations returns what goes in one write with a removal, so that the host cannot join again though the command gets no further.
type revocations func() []fleet.Revocation

// remove tries until it succeeds or is refused, since what has just been turned off takes a while to be missed.
func (c *Client) remove(ctx context.Context, name string, host netip.Addr, role fleet.Roles, try func(context.Context, revocations) error) (kept fleet.Roles, _ error) {
	m, err := c.Members(ctx)
	if err != nil {
		return 0, err
	}
	members, err := c.storeMembers(ctx)
	if err != nil {
		return 0, err
	}
	var shared fleet.Roles
	var issued int64
	var asking sync.WaitGroup // meanwhile, since each may wait for a host that is off
	asking.Go(func() { shared = c.playedWith(ctx, m, host) })
	asking.Go(func() { issued = c.store.LastIssued(ctx, host.String(), members) })
	revoked := func() []fleet.Revocation {
		if asking.Wait(); shared.HasAny(role) {
			return nil
		}
		return []fleet.Revocation{revocation(host.String(), role, issued)}
	}
	if err := insist(ctx, removalPatience, func(ctx context.Context) error { return try(ctx, revoked) }); err != nil {
		return 0, fmt.Errorf("%s cannot be removed: %w", name, err)
	}
	return c.finishRemoval(ctx, name, host, role)
}

// ErrNeverThere says that the fleet remembers no such node.
var ErrNeverThere = errors.New("no such node has been removed")

// FinishRemoval does what a removal that was cut short may have left, for each node that had that name and one of those roles. It reports on the latest.
func (c *Client) FinishRemoval(ctx context.Context, name string, roles fleet.Roles) (role, kept fleet.Roles, _ error) {
	m, err := c.Members(ctx)
	if err != nil {
		return 0, 0, err
	}
	fronts, err := c.store.AddrsOfFront(ctx, name)
	if err != nil {
		return 0, 0, err
	}
	err = ErrNeverThere
	for _, r := range removalsOf(m, name, fronts) {
		if !roles.HasAny(r.role) {
			continue
		}
		role = r.role
		if kept, err = c.finishRemoval(ctx, name, r.host, r.role); err != nil {
			break
		}
	}
	return role, kept, err
}

type removal struct {
	host netip.Addr
	role fleet.Roles
}

// removalsOf returns the latest last. A name may have been used on several hosts, and any of those may be the one that is unfinished.
func removalsOf(m fleet.Members, name string, fronts []netip.Addr) (all []removal) {
	for _, g := range m.Removed {
		if g.Name == name {
			all = append(all, removal{g.Addr, fleet.GatewayRole})
		}
	}
	for _, addr := range fronts {
		all = append(all, removal{addr, fleet.FrontRole})
	}
	date := func(r removal) int64 { return m.Revoked.Latest(r.host.String()).At }
	slices.SortStableFunc(all, func(a, b removal) int { return cmp.Compare(date(a), date(b)) })
	return all
}

// finishRemoval gives the host's other roles the date of the removal, so it may be run again after the host has had a new certificate.
func (c *Client) finishRemoval(ctx context.Context, name string, host netip.Addr, role fleet.Roles) (kept fleet.Roles, _ error) {
	m, err := c.Members(ctx)
	if err == nil {
		if !m.HasNodeAt(host) {
			c.dropOrder(ctx, host)
		}
		kept, err = c.rolesLeft(ctx, m, host, role)
	}
	r := m.Revoked.Latest(host.String())
	if lost := fleet.AllRoles &^ kept; err == nil && lost != 0 && r.Roles == 0 {
		err = c.revokeNow(ctx, r.Holder, lost)
	} else if err == nil && lost&^r.Roles != 0 {
		err = c.revoke(ctx, fleet.Revocation{Holder: r.Holder, Roles: lost, At: r.At})
	}
	outlast(r)
	if err != nil {
		return 0, fmt.Errorf("%s is removed, but its certificate may still have other roles, and the key has not changed: %w; run this again", name, err)
	}
	if kept.HasAny(fleet.GatewayRole | fleet.FrontRole) {
		return kept, nil // it would only read the new key
	}
	if err := c.Rekey(ctx); err != nil {
		return kept, fmt.Errorf("%s is removed and its certificate is revoked, but %w", name, err)
	}
	return kept, nil
}
