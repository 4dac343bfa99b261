package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A role is an organizational unit of the subject, which any authority can write. The prefix tells it from a company's own.
const rolePrefix = "relay-"

func units(roles fleet.Roles) (units []string) {
	for _, name := range roles.Names() {
		units = append(units, rolePrefix+name)
	}
	return units
}

// RolesIn returns those that cert was issued with. [Identity.Roles] says which of them count.
func RolesIn(cert *x509.Certificate) (roles fleet.Roles) {
	for _, unit := range cert.Subject.OrganizationalUnit {
		if name, ok := strings.CutPrefix(unit, rolePrefix); ok {
			role, _ := fleet.ParseRoles(name) // one that this build does not know gives no power
			roles |= role
		}
	}
	return roles
}

// Rules say which certificates of a trusted authority count for less than they claim.
type Rules struct {
	// NeedRoles ends the upgrade from a release that had none. Until then, a certificate with no role has them all.
	NeedRoles bool
	Revoked   fleet.Revocations
}

// Heed adds to the rules by which id judges others, and reports whether that was news. It never
// forgets one, so a stale memory does no harm. Connections that they rule out end at once.
func (id *Identity) Heed(more Rules) (news bool) {
	id.peers.mu.Lock()
	defer id.peers.mu.Unlock()
	was := id.Rules()
	rules := Rules{was.NeedRoles || more.NeedRoles, was.Revoked.With(more.Revoked...)}
	if news = rules.NeedRoles != was.NeedRoles || !slices.Equal(rules.Revoked, was.Revoked); news {
		id.rules.Store(&rules)
		id.hangUp()
	}
	return news
}

// Play has id make and keep no connection while its own certificate does not count in that role. Others would go on
// admitting it in its other roles, and so a daemon that had been removed could join again.
func (id *Identity) Play(role fleet.Roles) {
	id.peers.mu.Lock()
	defer id.peers.mu.Unlock()
	id.peers.plays = role
}

func (id *Identity) checkOwnRole() error {
	if id.peers.plays == 0 {
		return nil
	}
	return id.Demand(id.Certificate(), id.peers.plays)
}

// Rules returns all that id has heeded.
func (id *Identity) Rules() Rules {
	if rules := id.rules.Load(); rules != nil {
		return *rules
	}
	return Rules{}
}

// Roles returns what the holder of cert, which has been verified, may act as.
func (id *Identity) Roles(cert *x509.Certificate) fleet.Roles {
	rules, roles := id.Rules(), RolesIn(cert)
	if roles == 0 && !rules.NeedRoles {
		roles = fleet.AllRoles
	}
	if len(rules.Revoked) == 0 {
		return roles
	}
	issued, holders := IssuedAt(cert).Unix(), Holders(cert)
	for _, r := range rules.Revoked {
		if issued <= r.At && slices.Contains(holders, r.Holder) {
			roles &^= r.Roles
		}
	}
	return roles
}

// Demand returns an error unless the holder of cert, which has been verified, may act in one of the roles.
func (id *Identity) Demand(cert *x509.Certificate, roles fleet.Roles) error {
	name, issued := cert.Subject.CommonName, RolesIn(cert)
	switch {
	case id.Roles(cert).HasAny(roles):
		return nil
	case issued == 0 && id.Rules().NeedRoles:
		return fmt.Errorf("the certificate of %q has no role; renew it with 'relay certs issue --role'", name)
	case issued == 0 || issued.HasAny(roles):
		return fmt.Errorf("the certificate of %q has been revoked; a new one would work", name)
	}
	return fmt.Errorf("the certificate of %q has the role %v, and this takes %s", name, issued, strings.Join(roles.Names(), " or "))
}

// Holders returns each name by which cert can be revoked.
func Holders(cert *x509.Certificate) []string {
	holders := []string{cert.Subject.CommonName}
	for _, ip := range cert.IPAddresses {
		holders = append(holders, ip.String())
	}
	return holders
}

// IssuedAt allows for the backdating of Relay's own authorities. That of another only makes a new certificate seem older, which is safe.
func IssuedAt(cert *x509.Certificate) time.Time {
	if strings.HasPrefix(cert.Issuer.CommonName, authorityPrefix) {
		return cert.NotBefore.Add(clockSkew)
	}
	return cert.NotBefore
}
