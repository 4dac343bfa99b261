package admin

import (
	"context"
	"errors"
	"fmt"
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
	case addr.IsValid() && (c.storeRunsAt(ctx, addr) || c.playedWith(ctx, fleet.Members{}, addr).HasAny(fleet.StoreRole)):
		return false, fmt.Errorf("a member of the store is running at %s, and the store may need it: stop it first", holder)
	case addr.IsValid():
		return true, c.revoke(ctx, holder, fleet.AllRoles)
	}
	return false, c.revoke(ctx, holder, fleet.OperatorRole) // a node may have this name in its certificate, and another in the fleet
}

// rolesLeft returns those that a host still plays, once its gateway or its front has been removed.
// It may play them at another address, for a certificate can have several, and is revoked whole.
func (c *Client) rolesLeft(ctx context.Context, m fleet.Members, host netip.Addr, removed fleet.Roles) (left fleet.Roles) {
	if _, found := m.At(host); found {
		left |= fleet.GatewayRole
	}
	if slices.ContainsFunc(m.Fronts, func(f fleet.Front) bool { return f.Addr == host }) {
		left |= fleet.FrontRole
	}
	if left = left&^removed | c.playedWith(ctx, m, host); left.HasAny(fleet.GatewayRole | fleet.FrontRole) {
		return left | fleet.AllRoles&^removed
	} else if c.storeRunsAt(ctx, host) {
		left = fleet.StoreRole
	}
	if slices.Contains(pki.Holders(c.id.Certificate()), host.String()) {
		left |= fleet.OperatorRole // the command has yet to finish
	}
	return left
}

func (c *Client) storeRunsAt(ctx context.Context, host netip.Addr) bool {
	listed, err := c.store.ListVoters(ctx)
	if _, found := listed.At(host); err == nil && !found {
		return false
	}
	voters, err := c.store.Voters(ctx)
	member, found := voters.At(host)
	return err != nil || found && (member.Healthy || member.Joining)
}

// revoke returns once a new certificate would be newer than the revocation, for both are dated in seconds.
func (c *Client) revoke(ctx context.Context, holder string, roles fleet.Roles) error {
	r := fleet.Revocation{Holder: holder, Roles: roles, At: time.Now().Unix()}
	if err := insist(ctx, reachTimeout, func(ctx context.Context) error { return c.store.Revoke(ctx, r) }); err != nil {
		return err
	}
	time.Sleep(time.Until(time.Unix(r.At+1, 0)))
	return nil
}
