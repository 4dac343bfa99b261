package announce

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// discardPort is that of the service which ignores what it is sent. A front drops the packet anyway.
const discardPort = 9

// Probe sends an empty datagram from addr to each VIP, out of link even if the VIP is this host's own.
// It comes back if the routers still use this front. One that cannot be sent is like one that a firewall drops.
func Probe(link string, addr netip.Addr, vips []netip.Addr) {
	for _, vip := range vips {
		if vip.Is4() {
			send(link, unix.AF_INET, &unix.SockaddrInet4{Addr: addr.As4()}, &unix.SockaddrInet4{Addr: vip.As4(), Port: discardPort})
		} else {
			send(link, unix.AF_INET6, &unix.SockaddrInet6{}, &unix.SockaddrInet6{Addr: vip.As16(), Port: discardPort})
		}
	}
}

// Holds reports whether a VIP is an address of link, as it is while keepalived has chosen this host.
func Holds(link string, vips []netip.Addr) bool {
	return slices.ContainsFunc(addrsOf(link), func(a netip.Addr) bool { return slices.Contains(vips, a) })
}

// Held returns the addresses of link that are in those prefixes.
func Held(link string, steered []netip.Prefix) []netip.Addr {
	return slices.DeleteFunc(addrsOf(link), func(a netip.Addr) bool {
		return !slices.ContainsFunc(steered, func(p netip.Prefix) bool { return p.Contains(a) })
	})
}

func addrsOf(link string) (its []netip.Addr) {
	index, err := nic.Index(link)
	if err != nil {
		return nil
	}
	addrs, _ := nic.Addrs()
	for _, a := range addrs {
		if addr, _ := netip.AddrFromSlice(a.IP); a.LinkIndex == index {
			its = append(its, addr.Unmap())
		}
	}
	return its
}

// send takes a new port each time, to try every path.
func send(link string, family int, from, to unix.Sockaddr) {
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	if unix.BindToDevice(fd, link) == nil && unix.Bind(fd, from) == nil {
		_ = unix.Sendto(fd, nil, 0, to)
	}
}
