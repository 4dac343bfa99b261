package fleet

import (
	"cmp"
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

// Revocations are in order, and have only the latest for each holder and set of roles.
type Revocations []Revocation

// With returns them with some more, and leaves all as it is.
func (all Revocations) With(more ...Revocation) Revocations {
	copied := false
	for _, r := range more {
		i, found := all.find(r)
		if found && all[i].At >= r.At {
			continue
		} else if !copied {
			all, copied = slices.Clone(all), true
		}
		if found {
			all[i] = r
		} else {
			all = slices.Insert(all, i, r)
		}
	}
	return all
}

// Latest returns the last revocation of a holder, with the roles of any others of that date. It has none if there is none.
func (all Revocations) Latest(holder string) Revocation {
	latest := Revocation{Holder: holder}
	for _, r := range all {
		if r.Holder == holder && r.At > latest.At {
			latest = r
		} else if r.Holder == holder && r.At == latest.At {
			latest.Roles |= r.Roles
		}
	}
	return latest
}

// Covers reports whether they have r, or a later one in its place.
func (all Revocations) Covers(r Revocation) bool {
	i, found := all.find(r)
	return found && all[i].At >= r.At
}

func (all Revocations) find(r Revocation) (int, bool) {
	return slices.BinarySearchFunc(all, r, func(a, b Revocation) int {
		return cmp.Or(strings.Compare(a.Holder, b.Holder), cmp.Compare(a.Roles, b.Roles))
	})
}
