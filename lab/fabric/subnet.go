package fabric

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// In a flat lab the router's links to all nodes but the clients are ports of a
// bridge, so those nodes are neighbours, and find one another by ARP.

// Bridge is the name of the router's link to that subnet.
const Bridge = "fleet"

const bridgeIndex = 255 // below that of any Port

var subnetBits = map[bool]int{true: 16, false: 48} // by Is4

// Spare has an address in each family that is on that subnet, and that no node has.
var Spare = []netip.Prefix{netip.MustParsePrefix("198.18.0.200/32"), netip.MustParsePrefix("2001:db8::200/128")}

// The bridge is a switch: no IP firewall sees what only crosses it.
var bridgeSysctls = []string{"net/bridge/bridge-nf-call-iptables", "net/bridge/bridge-nf-call-ip6tables"}

func (r Router) onSubnet(p Port) bool { return r.Flat && p.Zone != Clients }

// linkLocal returns the address without which a router cannot solicit its IPv6 neighbours.
func (p Port) linkLocal() netip.Addr {
	return netip.AddrFrom16([16]byte{0xfe, 0x80, 13: p.subnet(), 15: p.host()})
}

func (r Router) addBridge() error {
	for _, name := range bridgeSysctls {
		_ = r.Sysctl(map[string]string{name: "0"}) // absent unless br_netfilter is loaded
	}
	return r.Enter(func() error {
		attrs := netlink.NewLinkAttrs()
		attrs.Name, attrs.Index, attrs.HardwareAddr = Bridge, bridgeIndex, routerMAC
		if err := netlink.LinkAdd(&netlink.Bridge{LinkAttrs: attrs, MulticastSnooping: new(false)}); err != nil {
			return fmt.Errorf("add a bridge: %w", err)
		}
		return raiseOnSubnet(bridgeIndex, append(routerAddrs, netip.MustParseAddr("fe80::2")))
	})
}

// ExpectVIPsOnSubnet has the router look for the VIPs by ARP, as it does for any neighbour. The egress prefixes go by way of them.
func (r Router) ExpectVIPsOnSubnet() error {
	return r.Enter(func() error {
		return errors.Join(
			netlink.RouteAdd(&netlink.Route{LinkIndex: bridgeIndex, Dst: ipNet(single(VIP4))}),
			netlink.RouteAdd(&netlink.Route{LinkIndex: bridgeIndex, Dst: ipNet(single(VIP6))}),
			netlink.RouteAdd(&netlink.Route{LinkIndex: bridgeIndex, Dst: ipNet(Egress4), Gw: VIP4.AsSlice(), Flags: unix.RTNH_F_ONLINK}),
			netlink.RouteAdd(&netlink.Route{LinkIndex: bridgeIndex, Dst: ipNet(Egress6), Gw: VIP6.AsSlice()}))
	})
}

// joinSubnet configures a node's end of its link.
func joinSubnet(index int, p Port) error {
	if err := raiseOnSubnet(index, append(p.Addrs(), p.linkLocal())); err != nil {
		return err
	}
	for _, prefix := range labPrefixes {
		via := routerAddrs[0]
		if prefix.Addr().Is6() {
			via = routerAddrs[1]
		}
		if err := netlink.RouteAdd(&netlink.Route{LinkIndex: index, Dst: ipNet(prefix), Gw: via.AsSlice()}); err != nil {
			return fmt.Errorf("add a route to %v: %w", prefix, err)
		}
	}
	return nil
}

func raiseOnSubnet(index int, addrs []netip.Addr) error {
	if err := raise(index); err != nil {
		return err
	}
	for _, addr := range addrs {
		prefix := netip.PrefixFrom(addr, subnetBits[addr.Is4()])
		if err := netlink.AddrAdd(linkAt(index), &netlink.Addr{IPNet: ipNet(prefix), Flags: unix.IFA_F_NODAD}); err != nil {
			return fmt.Errorf("add address %v: %w", prefix, err)
		}
	}
	return nil
}

// FixAsNeighbour makes the calling thread's node send to p without asking by ARP.
func (p Port) FixAsNeighbour() error {
	link, err := netlink.LinkByName(NodeLink)
	if err != nil {
		return err
	}
	return netlink.NeighSet(&netlink.Neigh{LinkIndex: link.Attrs().Index, IP: p.Addr().AsSlice(), HardwareAddr: p.mac(), State: netlink.NUD_PERMANENT})
}

// SetCarrier pulls the cable of a port on the subnet, or puts it back. Any other link would lose its routes.
func (r Router) SetCarrier(p Port, on bool) error {
	if !r.onSubnet(p) {
		return fmt.Errorf("%s is not on a flat subnet, as the fleet of a lab with --keepalived is", p.Name)
	}
	set := netlink.LinkSetDown
	if on {
		set = netlink.LinkSetUp
	}
	return r.Enter(func() error { return set(linkAt(p.index())) })
}
