package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// checkRoles fails while a certificate that is in use would be refused once certificates need roles.
func (c *Client) checkRoles(ctx context.Context, m fleet.Members) error {
	if m.Versions.Wire >= version.WireWithRoles {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askBuildTimeout)
	defer cancel()
	var lacking []string
	if !pki.RolesIn(c.id.Certificate()).HasAny(fleet.OperatorRole) {
		lacking = append(lacking, "this command's certificate lacks the role operator")
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	check := func(who, addr string, role fleet.Roles) {
		asking.Go(func() {
			roles, err := c.rolesAt(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				lacking = append(lacking, who+" does not show its certificate")
			} else if !roles.HasAny(role) {
				lacking = append(lacking, fmt.Sprintf("the certificate of %s lacks the role %v", who, role))
			}
		})
	}
	for _, g := range m.Gateways {
		if g.Life != fleet.Dead {
			check(g.Name, netip.AddrPortFrom(g.Addr, wire.Port).String(), fleet.GatewayRole)
		}
	}
	for _, f := range m.Fronts {
		check(f.Name, netip.AddrPortFrom(f.Addr, wire.FrontPort).String(), fleet.FrontRole)
	}
	for _, addr := range c.store.HostPorts() {
		check("the store at "+addr, addr, fleet.StoreRole)
	}
	asking.Wait()
	if slices.Sort(lacking); len(lacking) > 0 {
		return fmt.Errorf("the fleet stays at %v, since the next version needs a role in every certificate: %s; renew each with 'relay certs issue --role'",
			m.Versions, Abridge(lacking))
	}
	return nil
}

// rolesAt makes a connection of its own, since an open one may be from before a renewal.
func (c *Client) rolesAt(ctx context.Context, addr string) (fleet.Roles, error) {
	dial := c.dial
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	conn, err := dial(ctx, addr)
	if err == nil {
		conn, err = c.id.Handshake(ctx, conn, addr, fleet.AllRoles, "h2")
	}
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	return pki.RolesIn(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]), nil
}

// retireHashKey shuts out the hosts that were removed while that key signed the signals.
func (c *Client) retireHashKey(ctx context.Context, r Raise) error {
	m, err := c.Members(ctx)
	if err == nil && (r.From.Wire < version.WireWithRoles || !m.Keys.Settled()) {
		err = c.Rekey(ctx)
	}
	if err != nil {
		return fmt.Errorf("the fleet is at %v, but %w", r.To, err)
	}
	return nil
}
