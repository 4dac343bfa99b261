package announce

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// discardPort is that of the service which ignores what it is sent. A front drops the packet anyway.
const discardPort = 9

// checksumOffset is that of a TCP header.
const checksumOffset = 16

// Probe sends an empty datagram from addr to each VIP, out of link even if the VIP is this host's own.
// It comes back if the routers still use this front. One that cannot be sent is like one that a firewall drops.
// A firewall may pass only the services, so a reset, which nobody answers, also goes to servicePort, unless that is 0.
func Probe(link string, addr netip.Addr, vips []netip.Addr, servicePort uint16) {
	for _, vip := range vips {
		from := addr
		if vip.Is6() {
			from = netip.IPv6Unspecified()
		}
		send(link, unix.SOCK_DGRAM, from, netip.AddrPortFrom(vip, discardPort), nil)
		if servicePort != 0 {
			send(link, unix.SOCK_RAW, from, netip.AddrPortFrom(vip, 0), reset(from, vip, servicePort))
		}
	}
}

// reset takes a new port each time, to try every path. The kernel writes the checksum for IPv6, since it chooses the source.
func reset(from, to netip.Addr, port uint16) []byte {
	const size, rst = 20, 0x04
	tcp := make([]byte, size)
	binary.BigEndian.PutUint16(tcp, 0xc000|uint16(rand.Uint32()))
	binary.BigEndian.PutUint16(tcp[2:], port)
	if tcp[12], tcp[13] = size/4<<4, rst; to.Is4() {
		repair.SetChecksum(from, to, tcp)
	}
	return tcp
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

// send gives each datagram a new port too.
func send(link string, kind int, from netip.Addr, to netip.AddrPort, data []byte) {
	family, protocol := unix.AF_INET, 0
	if from.Is6() {
		family = unix.AF_INET6
	}
	if kind == unix.SOCK_RAW {
		protocol = unix.IPPROTO_TCP
	}
	fd, err := unix.Socket(family, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	if kind == unix.SOCK_RAW && from.Is6() {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_CHECKSUM, checksumOffset)
	}
	if err == nil && unix.BindToDevice(fd, link) == nil && unix.Bind(fd, sockaddr(netip.AddrPortFrom(from, 0))) == nil {
		_ = unix.Sendto(fd, data, 0, sockaddr(to))
	}
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}
