package pki

import (
	"crypto/x509"
	"errors"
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

// checkOwnRole waits for the fleet's rules, which come before any joining. Until then a daemon can start, and say what else is wrong with its host.
func (id *Identity) checkOwnRole() error {
	if id.peers.plays == 0 || id.rules.Load() == nil {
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
	if !hasHolder(cert) {
		return 0
	} else if roles == 0 && !rules.NeedRoles {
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
	if id.Roles(cert).HasAny(roles) {
		return nil
	} else if !hasHolder(cert) {
		return errors.New("the certificate has no name or address, so it could never be revoked; give it one")
	}
	name, issued := Holders(cert)[0], RolesIn(cert)
	switch {
	case issued == 0 && id.Rules().NeedRoles:
		return fmt.Errorf("the certificate of %q has no role; renew it with 'relay certs issue --role'", name)
	case issued == 0 || issued.HasAny(roles):
		return fmt.Errorf("the certificate of %q has been revoked; a new one would work, if it is dated after %s", name, id.revokedAt(cert).Format(time.DateTime+" MST"))
	}
	return fmt.Errorf("the certificate of %q has the role %v, and this takes %s", name, issued, strings.Join(roles.Names(), " or "))
}

func (id *Identity) revokedAt(cert *x509.Certificate) time.Time {
	var at int64
	for _, holder := range Holders(cert) {
		at = max(at, id.Rules().Revoked.Latest(holder).At)
	}
	return time.Unix(at, 0).UTC()
}

// Holders returns each name by which cert can be revoked. It may have none in its subject.
func Holders(cert *x509.Certificate) []string {
	holders := slices.Concat([]string{cert.Subject.CommonName}, cert.DNSNames, cert.EmailAddresses)
	for _, ip := range cert.IPAddresses {
		holders = append(holders, ip.String())
	}
	for _, uri := range cert.URIs {
		holders = append(holders, uri.String())
	}
	return slices.DeleteFunc(slices.Compact(holders), func(name string) bool { return name == "" })
}

func hasHolder(cert *x509.Certificate) bool {
	return cert.Subject.CommonName != "" || len(Holders(cert)) > 0
}

// IssuedAt allows for the backdating of the certificates that Relay issues, which last a year and that hour to the second.
// The issuer's name alone would not do. The backdating of any other only makes it seem older, which is safe.
func IssuedAt(cert *x509.Certificate) time.Time {
	if strings.HasPrefix(cert.Issuer.CommonName, authorityPrefix) && cert.NotAfter.Sub(cert.NotBefore) == Lifetime+clockSkew {
		return cert.NotBefore.Add(clockSkew)
	}
	return cert.NotBefore
}
