package announce

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/nic"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

// A tagged probe is handed to one router, and another front says whether it came. It is a datagram or a
// reset. Both have the tag and a mark at the same place, where a reset has its unused acknowledgement and window.
const (
	probeSize             = 20
	tagOffset, markOffset = 8, 14
	probeMark             = 0x524c

	ipv4Header, ipv6Header = 20, 40
	bgpPort                = 179
)

// Routers returns those with which this host has a BGP session, whichever program keeps it.
func Routers() ([]netip.Addr, error) {
	sockets, err := sockdiag.Open()
	if err != nil {
		return nil, err
	}
	defer sockets.Close()
	peers, err := sockets.Peers(bgpPort)
	return slices.DeleteFunc(peers, netip.Addr.IsLoopback), err
}

// A Prober sends tagged probes.
type Prober struct {
	fd, link int
	v4, v6   netip.Addr // sources

	neighbours Neighbours // as it was opened
	placed     map[netip.Addr]net.HardwareAddr
}

// OpenProber takes the front's link, its address there, and the prefixes that no probe may come from.
func OpenProber(link string, addr netip.Addr, steered []netip.Prefix) (_ *Prober, err error) {
	a := addr.As4()
	sixToFour := netip.AddrFrom16([16]byte{0x20, 0x02, a[0], a[1], a[2], a[3], 15: 1}) // which every IPv4 address has, and nobody answers a probe
	p := &Prober{v4: addr, v6: sixToFour, placed: map[netip.Addr]net.HardwareAddr{}}
	if p.link, err = nic.Index(link); err != nil {
		return nil, err
	}
	for _, a := range addrsOf(link) {
		if a.Is6() && a.IsGlobalUnicast() && !slices.ContainsFunc(steered, func(s netip.Prefix) bool { return s.Contains(a) }) {
			p.v6 = a
		}
	}
	p.neighbours = ListNeighbours()
	p.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	return p, os.NewSyscallError("socket", err)
}

func (p *Prober) Close() error { return unix.Close(p.fd) }

// Place says where on the front's link a router is, which the kernel may not know.
func (p *Prober) Place(router netip.Addr, linkAddr net.HardwareAddr) { p.placed[router] = linkAddr }

// Send sends a datagram, and a reset for servicePort, that way. One that cannot be sent is never heard.
func (p *Prober) Send(way routing.Way, tag uint32, servicePort uint16) {
	from := p.v4
	if way.To.Is6() {
		from = p.v6
	}
	by := way.Router
	if !by.IsValid() {
		by = way.To
	}
	hop, ok := p.nextHop(by)
	if !ok {
		return
	}
	p.hand(hop, from, tagged(from, netip.AddrPortFrom(way.To, discardPort), unix.IPPROTO_UDP, tag))
	if servicePort != 0 {
		p.hand(hop, from, tagged(from, netip.AddrPortFrom(way.To, servicePort), unix.IPPROTO_TCP, tag))
	}
}

// Ping asks a placed neighbour for an echo in the name of way.To. Its answer is a probe that it need not forward.
func (p *Prober) Ping(way routing.Way, tag uint32) {
	const echo4, echo6 = 8, 128
	probe := make([]byte, probeSize)
	binary.BigEndian.PutUint32(probe[tagOffset:], tag)
	binary.BigEndian.PutUint16(probe[markOffset:], probeMark)
	linkAddr, placed := p.placed[way.Router]
	hop := netlink.Neigh{LinkIndex: p.link, HardwareAddr: linkAddr}
	if placed && way.To.Is6() { // it may be known only by its IPv4 address, and the frame goes to it alone
		probe[0] = echo6
		p.hand(hop, way.To, repair.Packet(way.To, netip.IPv6LinkLocalAllNodes(), unix.IPPROTO_ICMPV6, probe))
	} else if placed && way.Router.Is4() {
		probe[0] = echo4
		p.hand(hop, way.To, repair.Packet(way.To, way.Router, unix.IPPROTO_ICMP, probe))
	}
}

// hand sends a packet of addr's family to a neighbour.
func (p *Prober) hand(hop netlink.Neigh, addr netip.Addr, packet []byte) {
	to := &unix.SockaddrLinklayer{Protocol: inNetworkOrder(unix.ETH_P_IP), Ifindex: hop.LinkIndex, Halen: uint8(len(hop.HardwareAddr))}
	if addr.Is6() {
		to.Protocol = inNetworkOrder(unix.ETH_P_IPV6)
	}
	copy(to.Addr[:], hop.HardwareAddr)
	_ = unix.Sendto(p.fd, packet, 0, to)
}

// nextHop finds the neighbour that is addr, or else the one by which the front's link leads there.
func (p *Prober) nextHop(addr netip.Addr) (netlink.Neigh, bool) {
	if linkAddr, ok := p.placed[addr]; ok {
		return netlink.Neigh{LinkIndex: p.link, HardwareAddr: linkAddr}, true
	}
	hops := []net.IP{addr.AsSlice()}
	if routes, err := netlink.RouteGetWithOptions(addr.AsSlice(), &netlink.RouteGetOptions{OifIndex: p.link}); err == nil && len(routes) > 0 {
		hops = append(hops, routes[0].Gw)
	}
	for _, hop := range hops {
		if n, known := p.neighbours.find(hop); known {
			return n, true
		}
	}
	return netlink.Neigh{}, false
}

// tagged takes a new port each time, to try every path.
func tagged(from netip.Addr, to netip.AddrPort, protocol uint8, tag uint32) []byte {
	const fiveWords, rst = 5 << 4, 0x04
	probe := make([]byte, probeSize)
	binary.BigEndian.PutUint16(probe, 0xc000|uint16(rand.Uint32()))
	binary.BigEndian.PutUint16(probe[2:], to.Port())
	binary.BigEndian.PutUint32(probe[tagOffset:], tag)
	binary.BigEndian.PutUint16(probe[markOffset:], probeMark)
	if protocol == unix.IPPROTO_TCP {
		probe[12], probe[13] = fiveWords, rst
	} else {
		binary.BigEndian.PutUint16(probe[4:], probeSize)
	}
	return repair.Packet(from, to.Addr(), protocol, probe)
}

// marked is a filter that passes only the packets that have the mark.
var marked = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS},
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x20, Jt: 2}, // of the version, in IPv6
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: ipv4Header + markOffset},
	{Code: unix.BPF_JMP | unix.BPF_JA, K: 1},
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: ipv6Header + markOffset},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: probeMark, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: ipv6Header + probeSize},
	{Code: unix.BPF_RET | unix.BPF_K},
}

// Listen returns the tags whose probes link is sent within d, or before ctx's deadline. It ends early once it has them all.
func Listen(ctx context.Context, link string, tags []uint32, d time.Duration) (heard []uint32, _ error) {
	index, err := nic.Index(link)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(fd), "probes")
	defer func() { go file.Close() }() // that waits for every CPU
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	end, _ := ctx.Deadline()
	raw, err := file.SyscallConn()
	if err := errors.Join(err, file.SetReadDeadline(end),
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(marked)), Filter: &marked[0]}),
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: inNetworkOrder(unix.ETH_P_ALL), Ifindex: index})); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", link, err)
	}
	packet := make([]byte, ipv6Header+probeSize)
	take := func(uintptr) bool {
		n, from, err := unix.Recvfrom(fd, packet, 0)
		header := ipv4Header
		if packet[0]>>4 == 6 {
			header = ipv6Header
		}
		// A switch may flood a frame that is on its way to the router.
		if on, ok := from.(*unix.SockaddrLinklayer); ok && on.Pkttype == unix.PACKET_HOST && n >= header+probeSize {
			if tag := binary.BigEndian.Uint32(packet[header+tagOffset:]); slices.Contains(tags, tag) && !slices.Contains(heard, tag) {
				heard = append(heard, tag)
			}
		}
		return !errors.Is(err, unix.EAGAIN)
	}
	for len(heard) < len(tags) {
		if raw.Read(take) != nil {
			break
		}
	}
	return heard, nil
}

func inNetworkOrder(v uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, v))
}
