package egress

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Backends are those that workers may dial from the egress addresses.
type Backends []Backend

// A Backend is written [USER@]ADDRESS[/BITS][:PORT], with brackets round an IPv6 address or prefix before a port.
type Backend struct {
	User   string // a name or a number; empty means any
	Prefix netip.Prefix
	Port   uint16 // zero means any
}

// ParseBackend reads one.
func ParseBackend(text string) (b Backend, err error) {
	rest := text
	if user, after, found := strings.Cut(text, "@"); found && user != "" {
		b.User, rest = user, after
	}
	if host, port, err := net.SplitHostPort(rest); err == nil {
		if n, err := strconv.ParseUint(port, 10, 16); err == nil && n > 0 {
			b.Port, rest = uint16(n), host
		}
	}
	if b.Prefix, err = steering.ParsePrefix(rest); err != nil {
		return b, fmt.Errorf("%q is not a backend such as 10.0.1.5:5432, 10.0.1.0/24, [2001:db8::/64]:443 or app@10.0.1.5", text)
	}
	return b, nil
}

func (all Backends) allow(w Worker, to netip.AddrPort) bool {
	return slices.ContainsFunc(all, func(b Backend) bool {
		return b.Prefix.Contains(to.Addr()) && (b.Port == 0 || b.Port == to.Port()) &&
			(b.User == "" || b.User == w.User || b.User == strconv.Itoa(int(w.UID)))
	})
}

// ForAnyUser returns a copy that names no user.
func (all Backends) ForAnyUser() Backends {
	all = slices.Clone(all)
	for i := range all {
		all[i].User = ""
	}
	return all
}
