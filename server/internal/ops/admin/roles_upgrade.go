package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// checkRoles fails while a certificate that is in use would be refused once certificates need roles.
func (c *Client) checkRoles(ctx context.Context, m fleet.Members) error {
	if m.Versions.Wire >= version.WireWithRoles {
		return nil
	}
	var lacking []string
	if !pki.RolesIn(c.id.Certificate()).HasAny(fleet.OperatorRole) {
		lacking = append(lacking, "this command's certificate lacks the role operator")
	}
	for _, s := range c.certificatesInUse(ctx, m) {
		if s.cert == nil {
			lacking = append(lacking, s.who+" does not show its certificate")
		} else if !pki.RolesIn(s.cert).HasAny(s.role) {
			lacking = append(lacking, fmt.Sprintf("the certificate of %s lacks the role %v", s.who, s.role))
		}
	}
	if slices.Sort(lacking); len(lacking) > 0 {
		return fmt.Errorf("the fleet stays at %v, since the next version needs a role in every certificate: %s; renew each with 'relay certs issue --role'",
			m.Versions, Abridge(lacking))
	}
	return nil
}

// sealTunnel changes the key unless that is done. It also shuts out the hosts that were removed while the key could not change.
func (c *Client) sealTunnel(ctx context.Context, r Raise) error {
	m, err := c.Members(ctx)
	if err == nil && (!m.Keys.SendSeals || !m.Keys.Settled()) {
		err = c.Rekey(ctx)
	}
	if err != nil {
		return fmt.Errorf("the fleet is at %v, but %w", r.To, err)
	}
	return nil
}
