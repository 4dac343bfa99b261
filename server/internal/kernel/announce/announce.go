// Package announce puts a front's announcement where routing daemons can see it.
//
// It has two links that carry nothing, and routes the VIPs and egress addresses to each while that is up.
// BIRD and FRR export those routes, and keepalived tracks the links. They are the
// kernel's, so they outlive Relay's daemon, and end with the host.
//
// They are routes and not addresses, so that a front's own stack never answers a client.
package announce

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// The links' names, which the configurations in deploy/ rely on.
const (
	PreferredLink = "relay-preferred" // up while the front is preferred
	AnnouncedLink = "relay-announced" // up unless it is withdrawn
)

// Set makes the calling thread's network namespace announce a. It leaves alone what is right already.
func Set(a routing.Announcement, steered []netip.Prefix) error {
	err := setLink(PreferredLink, a == routing.Preferred, steered, 7400)
	if err = errors.Join(err, setLink(AnnouncedLink, a != routing.Withdrawn, steered, 7401)); err != nil {
		return fmt.Errorf("announce the VIPs as %v: %w", a, err)
	}
	return nil
}

// IsUp reports whether one of the links is.
func IsUp(name string) bool {
	link, err := netlink.LinkByName(name)
	return err == nil && isUp(link)
}

func isUp(link netlink.Link) bool { return link.Attrs().Flags&net.FlagUp != 0 }

func setLink(name string, up bool, steered []netip.Prefix, metric int) error {
	link, err := nic.Dummy(name)
	if err == nil && up && !isUp(link) {
		err = netlink.LinkSetUp(link)
	}
	if err == nil && (up || isUp(link)) {
		// A link that went down would drop its routes too, but BIRD would hear of that only at its next scan.
		err = setRoutes(link, up, steered, metric)
	}
	if err == nil && !up && isUp(link) {
		err = netlink.LinkSetDown(link)
	}
	return err
}

func setRoutes(link netlink.Link, wanted bool, steered []netip.Prefix, metric int) error {
	for _, prefix := range steered {
		route := &netlink.Route{LinkIndex: link.Attrs().Index, Dst: ipNet(prefix), Priority: metric, Protocol: unix.RTPROT_STATIC}
		change, done := netlink.RouteAdd, unix.EEXIST
		if !wanted {
			change, done = netlink.RouteDel, unix.ESRCH
		}
		if err := change(route); err != nil && !errors.Is(err, done) {
			return fmt.Errorf("the route of %v to %s: %w", prefix, link.Attrs().Name, err)
		}
	}
	return nil
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
