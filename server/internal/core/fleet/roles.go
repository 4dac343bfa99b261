package fleet

import (
	"fmt"
	"slices"
	"strings"
)

// Roles are the powers that a certificate gives, as a set.
type Roles uint8

// The roles. The store keeps these numbers.
const (
	OperatorRole Roles = 1 << iota
	GatewayRole
	FrontRole
	StoreRole

	AllRoles = OperatorRole | GatewayRole | FrontRole | StoreRole
)

var roleNames = []string{"operator", "gateway", "front", "store"}

// ParseRoles returns the set that has those names.
func ParseRoles(names ...string) (roles Roles, _ error) {
	for _, name := range names {
		i := slices.Index(roleNames, name)
		if i < 0 {
			return 0, fmt.Errorf("%q is not a role; they are %v", name, AllRoles)
		}
		roles |= 1 << i
	}
	return roles, nil
}

// HasAny reports whether the two sets have a role in common.
func (r Roles) HasAny(of Roles) bool { return r&of != 0 }

// Names is the inverse of ParseRoles.
func (r Roles) Names() (names []string) {
	for i, name := range roleNames {
		if r.HasAny(1 << i) {
			names = append(names, name)
		}
	}
	return names
}

func (r Roles) String() string { return strings.Join(r.Names(), ",") }

// A Revocation takes roles from the certificates that somebody had been issued by some time.
type Revocation struct {
	Holder string // an address, or the name in a certificate
	Roles  Roles
	At     int64 // in Unix seconds
}
