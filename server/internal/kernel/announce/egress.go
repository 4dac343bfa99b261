package announce

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// routeLocally makes the egress addresses this host's own. A route can cover
// a whole prefix, and the host never picks it as the source of its own connections.
func routeLocally(egress []netip.Prefix) error {
	for _, prefix := range egress {
		route := &netlink.Route{LinkIndex: 1, Dst: ipNet(prefix), Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST}
		// keepalived may have the same address on another link, for now.
		if err := netlink.RouteAppend(route); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("route %v to lo: %w", prefix, err)
		}
	}
	return nil
}
