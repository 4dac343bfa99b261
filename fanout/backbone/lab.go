package backbone

import (
	"net"
	"net/netip"
	"slices"
)

// labs are set aside for tests and for examples, and have no route from the internet. The labs' workers have no secret.
var labs = []netip.Prefix{
	netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("2001:db8::/32"),
	netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("203.0.113.0/24"), // their VIPs
}

// inLab is true if addr is a lab's, or stands for all of the host's, and those are.
func inLab(addr netip.Addr, host []netip.Addr) bool {
	outside := func(a netip.Addr) bool {
		return !slices.ContainsFunc(labs, func(p netip.Prefix) bool { return p.Contains(a) })
	}
	if !addr.IsUnspecified() {
		return !outside(addr)
	}
	return len(host) > 0 && !slices.ContainsFunc(host, outside)
}

// hostAddrs returns those that are neither on loopback nor for one link alone. A test replaces it.
var hostAddrs = func() (addrs []netip.Addr) {
	all, _ := net.InterfaceAddrs() // with none, it is no lab
	for _, a := range all {
		if p, err := netip.ParsePrefix(a.String()); err != nil || p.Addr().IsGlobalUnicast() {
			addrs = append(addrs, p.Addr())
		}
	}
	return addrs
}
