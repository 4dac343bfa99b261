package fabric

import (
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The functions in this file act on the calling thread's namespace.

const loopbackIndex = 1

// Both ends of every link call the other by these addresses, which nobody
// owns. They are static neighbours, so no packet waits for ARP or discovery.
var (
	nextHop4 = net.ParseIP("169.254.0.1")
	nextHop6 = net.ParseIP("fe80::1")
)

func nextHop(to netip.Addr) net.IP {
	if to.Is4() {
		return nextHop4
	}
	return nextHop6
}

func linkAt(index int) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}
}

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}

// raise brings a link up with the given addresses.
func raise(index int, addrs ...netip.Addr) error {
	if err := netlink.LinkSetUp(linkAt(index)); err != nil {
		return fmt.Errorf("raise link %d: %w", index, err)
	}
	for _, addr := range addrs {
		if err := netlink.AddrAdd(linkAt(index), &netlink.Addr{IPNet: ipNet(single(addr)), Flags: unix.IFA_F_NODAD}); err != nil {
			return fmt.Errorf("add address %v: %w", addr, err)
		}
	}
	for _, addr := range addrs {
		if err := awaitLocal(addr); err != nil {
			return err
		}
	}
	return nil
}

func awaitLocal(addr netip.Addr) error {
	if addr.Is4() {
		return nil
	}
	return await(fmt.Sprint("the local route to ", addr), func() bool {
		routes, err := netlink.RouteGet(addr.AsSlice())
		return err == nil && routes[0].Type == unix.RTN_LOCAL
	})
}

func awaitCarrier(index int) error {
	return await(fmt.Sprint("the carrier of link ", index), func() bool {
		link, err := netlink.LinkByIndex(index)
		return err == nil && link.Attrs().OperState == netlink.OperUp
	})
}

// await waits for something that the kernel sets up in the background: a link's
// queue, or an IPv6 address. Until then it drops their packets without a word.
func await(what string, ready func() bool) error {
	for deadline := time.Now().Add(time.Minute); !ready(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s never came", what)
		}
	}
	return nil
}

// routeVia sends prefixes to the far end of a link.
func routeVia(index int, farEnd net.HardwareAddr, prefixes []netip.Prefix) error {
	for _, hop := range []net.IP{nextHop4, nextHop6} {
		if err := netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: hop, HardwareAddr: farEnd, State: netlink.NUD_PERMANENT}); err != nil {
			return fmt.Errorf("add neighbour %v: %w", hop, err)
		}
	}
	for _, prefix := range prefixes {
		route := &netlink.Route{LinkIndex: index, Dst: ipNet(prefix), Gw: nextHop(prefix.Addr()), Flags: unix.RTNH_F_ONLINK}
		if err := netlink.RouteAdd(route); err != nil {
			return fmt.Errorf("add a route to %v: %w", prefix, err)
		}
	}
	return nil
}
