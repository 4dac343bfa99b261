package doctor

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// A Backend is an address or a prefix that workers may dial, and one of its ports.
type Backend struct {
	Prefix netip.Prefix
	Port   uint16
}

// checkLegRoutes only warns of a part of a prefix, since no backend need be there.
func (e *exam) checkLegRoutes() Finding {
	if len(e.layout.Egress) == 0 || len(e.Backends) == 0 {
		return ok("no backend is dialled from an egress address")
	}
	routes, err := nic.OpenRoutes(e.Link)
	if err != nil {
		return skip(err.Error())
	}
	defer routes.Close()
	finding := ok("the routes to the backends lead by %s", e.Link)
	for _, b := range e.Backends {
		if e.layout.Rows(b.Prefix.Addr()) == 0 {
			continue
		}
		for i, addr := range samplesOf(b.Prefix) {
			leg := e.layout.Leg(0, netip.AddrPortFrom(addr, b.Port), 0)
			err := routes.Check(leg.Service, leg.Client, 0)
			if !errors.Is(err, nic.ErrOtherRoute) || isLocal(addr) {
				continue
			}
			detail := fmt.Sprintf("a connection to a backend in %v is refused: %v", b.Prefix, err)
			remedy := fmt.Sprintf("give the egress addresses a routing table whose default route is on %s: ip rule add from %v table 100, and so on", e.Link, e.layout.EgressFor(addr))
			if i == 0 {
				return fail(detail, remedy)
			}
			finding = warn(detail, remedy)
		}
	}
	return finding
}

// samplesOf returns an address of the prefix, and then one for each narrower route in any table.
func samplesOf(prefix netip.Prefix) []netip.Addr {
	samples := []netip.Addr{sampleOf(prefix)}
	unicast := &netlink.Route{Table: unix.RT_TABLE_UNSPEC, Type: unix.RTN_UNICAST}
	routes, _ := netlink.RouteListFiltered(netlink.FAMILY_ALL, unicast, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_TYPE) // even some of them will do
	for _, route := range routes {
		if to, err := netip.ParsePrefix(route.Dst.String()); err == nil && to.Bits() > prefix.Bits() && prefix.Contains(to.Addr()) {
			samples = append(samples, sampleOf(to))
		}
	}
	return samples
}

// sampleOf avoids a subnet's own address, and the first after it, which a bridge to containers has.
func sampleOf(prefix netip.Prefix) netip.Addr {
	if second := prefix.Masked().Addr().Next().Next(); prefix.Contains(second) {
		return second
	}
	return prefix.Addr()
}
