package announce

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// Clients go to the wrong master until a claim is out, so nothing here asks netlink about a link. That waits for RTNL,
// which a busy host holds for seconds. See journal/bugs/H7c-a-claim-that-waited.md.

// Router returns one on link: that with the longest route to vip, or else any.
func Router(link string, vip netip.Addr) (router netip.Addr, known bool) {
	index, err := nic.Index(link)
	if err != nil {
		return router, false
	}
	routes, _ := netlink.RouteListFiltered(unix.AF_INET, &netlink.Route{LinkIndex: index}, netlink.RT_FILTER_OIF)
	best := -2
	for _, r := range routes {
		length := -1
		if r.Dst != nil && r.Dst.Contains(vip.AsSlice()) {
			length, _ = r.Dst.Mask.Size()
		}
		if via, ok := netip.AddrFromSlice(r.Gw.To4()); ok && length > best {
			router, best = via, length
		}
	}
	return router, router.IsValid()
}

// Claim tells link's subnet that those of the VIPs which keepalived has put on it are here, as keepalived does every few seconds.
// The first IPv4 one goes last. A rival watches that one, and would otherwise answer before the rest had been claimed, and lose them.
func Claim(link string, vips []netip.Addr) error {
	index, err := nic.Index(link)
	if err != nil || !Holds(link, vips) {
		return err
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	l, err := bindToLink(fd, index)
	if err != nil {
		return err
	}
	after := slices.IndexFunc(vips, netip.Addr.Is4) + 1
	for _, vip := range slices.Concat(vips[after:], vips[:after]) {
		if vip.Is4() {
			err = errors.Join(err, sendGratuitousARP(fd, l, vip))
		} else {
			err = errors.Join(err, advertiseNeighbour(l, vip))
		}
	}
	return err
}

// bindToLink binds a packet socket, whose name then has the link's address.
func bindToLink(fd, index int) (*net.Interface, error) {
	if err := unix.Bind(fd, &unix.SockaddrLinklayer{Ifindex: index}); err != nil {
		return nil, err
	}
	name, err := unix.Getsockname(fd)
	own, ok := name.(*unix.SockaddrLinklayer)
	if !ok {
		return nil, errors.Join(errors.New("the link's own address is unknown"), err)
	}
	return &net.Interface{Index: index, HardwareAddr: own.Addr[:min(int(own.Halen), len(own.Addr))]}, nil
}

func sendGratuitousARP(fd int, l *net.Interface, vip netip.Addr) error {
	everybody := [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
	request := []byte{0, 1, 8, 0, 6, 4, 0, 1} // for Ethernet and IPv4
	to := &unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16([]byte{8, 6}), Ifindex: l.Index, Halen: 6, Addr: everybody}
	return unix.Sendto(fd, slices.Concat(request, l.HardwareAddr, vip.AsSlice(), everybody[:6], vip.AsSlice()), 0, to)
}

func advertiseNeighbour(l *net.Interface, vip netip.Addr) error {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_ICMPV6)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_HOPS, 255); err != nil {
		return err
	}
	const advertisement, override, targetLinkAddr = 136, 0x20, 2 // RFC 4861
	message := slices.Concat([]byte{advertisement, 0, 0, 0, override, 0, 0, 0}, vip.AsSlice(), []byte{targetLinkAddr, 1}, l.HardwareAddr)
	return unix.Sendto(fd, message, 0, &unix.SockaddrInet6{Addr: netip.IPv6LinkLocalAllNodes().As16(), ZoneId: uint32(l.Index)})
}
