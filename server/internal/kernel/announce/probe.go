package announce

import (
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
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
	l, err := net.InterfaceByName(link)
	if err != nil {
		return false
	}
	addrs, _ := l.Addrs()
	return slices.ContainsFunc(addrs, func(a net.Addr) bool {
		prefix, err := netip.ParsePrefix(a.String())
		return err == nil && slices.Contains(vips, prefix.Addr())
	})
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
