package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Revoke voids the certificates that have been issued so far for an operator, a node or an address.
// A node that is running loses the store and its peers, and no client, until it has a new one.
func (c *Client) Revoke(ctx context.Context, holder string) (isHost bool, _ error) {
	m, err := c.Members(ctx)
	if err != nil {
		return false, err
	}
	addr, _ := netip.ParseAddr(holder) // or it is a name
	if node, err := RolesOf(m, holder); err == nil {
		addr = node.Addr
	}
	if addr.IsValid() {
		holder = addr.Unmap().String()
	}
	switch {
	case holder == "":
		return false, errors.New("no certificate has an empty name")
	case slices.Contains(pki.Holders(c.id.Certificate()), holder):
		return false, fmt.Errorf("this command runs with the certificate of %s, and could not finish: use one with another name", holder)
	case !addr.IsValid(): // a node may have this name in its certificate, and another in the fleet
		return false, c.revokeNow(ctx, holder, fleet.OperatorRole)
	}
	if runs, err := c.storeRunsAt(ctx, addr.Unmap()); err != nil {
		return false, fmt.Errorf("nothing is revoked: %w", err)
	} else if runs || c.playedWith(ctx, fleet.Members{}, addr.Unmap()).HasAny(fleet.StoreRole) {
		return false, fmt.Errorf("a member of the store is running at %s, and the store may need it: stop it first", holder)
	}
	return true, c.revokeNow(ctx, holder, fleet.AllRoles)
}

// rolesLeft returns those that a host still plays, once its gateway or its front has been removed.
// It may play them at another address, for a certificate can have several, and is revoked whole.
func (c *Client) rolesLeft(ctx context.Context, m fleet.Members, host netip.Addr, removed fleet.Roles) (left fleet.Roles, _ error) {
	if _, found := m.At(host); found {
		left |= fleet.GatewayRole
	}
	if _, found := m.FrontAt(host); found {
		left |= fleet.FrontRole
	}
	if left |= c.playedWith(ctx, m, host); left.HasAny(fleet.GatewayRole | fleet.FrontRole) {
		return left | fleet.AllRoles&^removed, nil
	} else if runs, err := c.storeRunsAt(ctx, host); err != nil {
		return 0, err
	} else if runs {
		left = fleet.StoreRole
	}
	if slices.Contains(pki.Holders(c.id.Certificate()), host.String()) {
		left |= fleet.OperatorRole // the command has yet to finish
	}
	return left, nil
}

var errLinked = errors.New("the other members have a link to it")

// storeRunsAt asks the host itself, which answers for a member that is paused, or that --store does not list.
// And it asks the other members, since a firewall may hide one from the command.
func (c *Client) storeRunsAt(ctx context.Context, host netip.Addr) (bool, error) {
	voters, err := c.listVoters(ctx)
	if err != nil {
		return false, fmt.Errorf("cannot tell whether a member of the store runs at %v: %w", host, err)
	}
	for _, v := range voters {
		here := slices.Contains(v.Addrs, host)
		if !here && len(v.Addrs) > 0 {
			continue
		}
		for _, endpoint := range append(v.Endpoints, ":"+v.PeerPort) {
			if _, port, _ := net.SplitHostPort(endpoint); c.knock(ctx, net.JoinHostPort(host.String(), port)) == nil {
				return true, nil
			}
		}
		if !here {
			continue
		}
		if err := insist(ctx, reachTimeout, func(ctx context.Context) error {
			linked, err := c.store.IsLinked(ctx, v)
			if linked {
				return errLinked
			}
			return err
		}); errors.Is(err, errLinked) {
			return true, nil
		} else if err != nil {
			return false, fmt.Errorf("cannot tell whether the member of the store at %v runs: %w", host, err)
		}
	}
	return false, nil
}

// revocation is dated no earlier than the newest certificate that is known, whose issuer's clock may be ahead of this one.
func revocation(holder string, roles fleet.Roles, lastIssued int64) fleet.Revocation {
	return fleet.Revocation{Holder: holder, Roles: roles, At: max(time.Now().Unix(), lastIssued)}
}

func (c *Client) revokeNow(ctx context.Context, holder string, roles fleet.Roles) error {
	members, err := c.storeMembers(ctx)
	if err != nil {
		return err
	}
	r := revocation(holder, roles, c.store.LastIssued(ctx, holder, members))
	defer outlast(r)
	return c.revoke(ctx, r)
}

func (c *Client) revoke(ctx context.Context, r fleet.Revocation) error {
	return insist(ctx, reachTimeout, func(ctx context.Context) error { return c.store.Revoke(ctx, r) })
}

// outlast returns once a new certificate would be newer than r, by the clock that dated that. Both are dated in seconds.
func outlast(r fleet.Revocation) { time.Sleep(min(time.Until(time.Unix(r.At+1, 0)), time.Second)) }
