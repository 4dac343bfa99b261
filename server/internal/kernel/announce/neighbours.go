package announce

import (
	"bytes"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// Neighbours is the kernel's table at one moment, since to list it costs far more than a probe.
type Neighbours []netlink.Neigh

// ListNeighbours returns those of every link.
func ListNeighbours() Neighbours {
	all, _ := nic.Whole(func() ([]netlink.Neigh, error) { return netlink.NeighList(0, netlink.FAMILY_ALL) }) // then no probe is sent, and none is heard
	return all
}

// AddrOf returns an address of the neighbour that has linkAddr, IPv4 if it can, or zero.
func (ns Neighbours) AddrOf(linkAddr net.HardwareAddr) (lowest netip.Addr) {
	for _, n := range ns {
		addr, _ := netip.AddrFromSlice(n.IP)
		if addr = addr.Unmap(); isKnown(n) && bytes.Equal(n.HardwareAddr, linkAddr) && (!lowest.IsValid() || addr.Less(lowest)) {
			lowest = addr
		}
	}
	return lowest
}

func (ns Neighbours) find(addr net.IP) (netlink.Neigh, bool) {
	for _, n := range ns {
		if n.IP.Equal(addr) && isKnown(n) {
			return n, true
		}
	}
	return netlink.Neigh{}, false
}

func isKnown(n netlink.Neigh) bool { return n.State&netlink.NUD_NOARP == 0 && len(n.HardwareAddr) > 0 }

// StandIn returns the link-local address that goes with linkAddr, for a router whose own is unknown.
func StandIn(linkAddr net.HardwareAddr) netip.Addr {
	m := linkAddr
	return netip.AddrFrom16([16]byte{0xfe, 0x80, 8: m[0] ^ 2, m[1], m[2], 0xff, 0xfe, m[3], m[4], m[5]})
}

// Solicit has the kernel ask whether a neighbour is still there. If it is not, [Prober.Finds] says so three seconds later.
func (p *Prober) Solicit(addr netip.Addr) {
	n, known := p.neighbours.find(addr.AsSlice())
	switch {
	case !known:
		_ = netlink.NeighSet(&netlink.Neigh{LinkIndex: p.link, IP: addr.AsSlice(), Flags: netlink.NTF_USE})
	case n.State&netlink.NUD_PERMANENT == 0:
		n.State = netlink.NUD_PROBE
		_ = netlink.NeighSet(&n)
	}
}

// Finds reports whether the kernel took addr to have linkAddr, as the prober was opened.
func (p *Prober) Finds(addr netip.Addr, linkAddr net.HardwareAddr) bool {
	n, known := p.neighbours.find(addr.AsSlice())
	return known && bytes.Equal(n.HardwareAddr, linkAddr)
}
