package balancer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Every VIP's route points at one nexthop group, which the kernel takes a front out of
// as soon as its link goes down. All here acts on the calling thread's network namespace.

// groupID names the group. A front's nexthop is named by its IPv4 address.
const groupID = 7400

// Fronts returns those in the route.
func Fronts() ([]netip.Addr, error) {
	group, err := nexthopAttr(groupID, unix.NHA_GROUP)
	if err != nil {
		return nil, fmt.Errorf("read the nexthop group: %w", err)
	}
	var fronts []netip.Addr
	for ; len(group) >= unix.SizeofNexthopGrp; group = group[unix.SizeofNexthopGrp:] {
		var addr [4]byte
		binary.BigEndian.PutUint32(addr[:], binary.NativeEndian.Uint32(group))
		fronts = append(fronts, netip.AddrFrom4(addr))
	}
	return fronts, nil
}

// Prepare makes a nexthop of a front, which must be a neighbour that has just
// been heard from. It is IPv6, which routes of both families can use, and its
// address is made up, so that the front needs none of its own.
func Prepare(front netip.Addr) error {
	neighbour, err := neighbourOf(front)
	if err != nil {
		return fmt.Errorf("find the way to %v: %w", front, err)
	}
	alias := netlink.Neigh{
		LinkIndex: neighbour.LinkIndex, HardwareAddr: neighbour.HardwareAddr, State: netlink.NUD_PERMANENT,
		IP: append(net.ParseIP("fe80::7400:0:0")[:12], front.AsSlice()...),
	}
	if err = netlink.NeighSet(&alias); err == nil {
		err = putNexthop(unix.AF_INET6, idOf(front),
			nl.NewRtAttr(unix.NHA_OIF, nl.Uint32Attr(uint32(alias.LinkIndex))), nl.NewRtAttr(unix.NHA_GATEWAY, alias.IP))
	}
	if err != nil {
		return fmt.Errorf("make a nexthop of %v: %w", front, err)
	}
	return nil
}

// Route spreads the VIPs over exactly these prepared fronts, in one step.
func Route(vips []netip.Prefix, fronts []netip.Addr) error {
	var group []byte
	for _, front := range fronts {
		group, _ = binary.Append(group, binary.NativeEndian, unix.NexthopGrp{Id: idOf(front)}) // its size is fixed
	}
	if err := putNexthop(unix.AF_UNSPEC, groupID, nl.NewRtAttr(unix.NHA_GROUP, group)); err != nil {
		return fmt.Errorf("set the nexthop group: %w", err)
	}
	for _, vip := range vips {
		if err := putRoute(vip, groupID); err != nil {
			return fmt.Errorf("route %v: %w", vip, err)
		}
	}
	return nil
}

func idOf(front netip.Addr) uint32 { return binary.BigEndian.Uint32(front.AsSlice()) }

func neighbourOf(addr netip.Addr) (netlink.Neigh, error) {
	routes, err := netlink.RouteGet(addr.AsSlice())
	if err != nil {
		return netlink.Neigh{}, err
	}
	hop := routes[0].Gw
	if hop == nil {
		hop = addr.AsSlice()
	}
	neighbours, err := netlink.NeighList(routes[0].LinkIndex, netlink.FAMILY_V4)
	for _, n := range neighbours {
		if n.IP.Equal(hop) && len(n.HardwareAddr) > 0 {
			return n, nil
		}
	}
	return netlink.Neigh{}, errors.Join(errors.New("its link address is not known"), err)
}
