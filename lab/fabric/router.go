package fabric

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
	"github.com/tidewater/relay/server/lab/machine"
)

// lastResort is the metric of the routes that swallow packets for absent
// nodes. A machine with no power sends no error either.
const lastResort = 1 << 20

// RouterSysctls make a machine forward, and spread flows over equal routes.
var RouterSysctls = map[string]string{
	"net/ipv4/ip_forward":                  "1",
	"net/ipv6/conf/all/forwarding":         "1",
	"net/ipv4/conf/all/rp_filter":          "0",
	"net/ipv4/conf/default/rp_filter":      "0",
	"net/ipv4/conf/all/send_redirects":     "0",
	"net/ipv4/conf/default/send_redirects": "0",
	"net/ipv6/conf/default/addr_gen_mode":  "1", // no link-local addresses, and so no chatter

	// Hash the 5-tuple itself. Policy 1 would trust the hash that a packet
	// brings through veth from its socket, which changes on retransmission.
	"net/ipv4/fib_multipath_hash_policy": "3",
	"net/ipv6/fib_multipath_hash_policy": "3",
	"net/ipv4/fib_multipath_hash_fields": "0x37",
	"net/ipv6/fib_multipath_hash_fields": "0x37",
}

// A Router joins the nodes.
type Router struct {
	machine.Machine
	Flat bool // all nodes but the clients are on one subnet
	GRO  bool // the fleet's nodes get packets of a wire's size, and merge them
}

// StopForwarding is for a router that is about to be halted. A WAN emulator's
// queues close one by one, and the kernel logs each packet that picks a closed one.
func (r Router) StopForwarding() error {
	return r.Sysctl(map[string]string{"net/ipv4/ip_forward": "0", "net/ipv6/conf/all/forwarding": "0"})
}

// Configure turns a freshly booted machine into a router with no nodes.
func (r Router) Configure() error {
	if err := r.Sysctl(RouterSysctls); err != nil {
		return err
	}
	// "all" decides whether to forward. This keeps new links from announcing a router.
	if err := r.Sysctl(map[string]string{"net/ipv6/conf/default/forwarding": "0"}); err != nil {
		return err
	}
	if err := r.loadCutter(); err != nil {
		return err
	}
	onLoopback := routerAddrs
	if r.Flat {
		if err := r.addBridge(); err != nil {
			return err
		}
		onLoopback = nil
	}
	return r.Enter(func() error {
		if err := raise(loopbackIndex, onLoopback...); err != nil {
			return err
		}
		for _, prefix := range labPrefixes {
			if err := netlink.RouteAdd(&netlink.Route{Dst: ipNet(prefix), Type: unix.RTN_BLACKHOLE, Priority: lastResort}); err != nil {
				return fmt.Errorf("add a black hole for %v: %w", prefix, err)
			}
		}
		return nil
	})
}

func (r Router) merges(p Port) bool { return r.GRO && p.Zone != Clients && p.Zone != Services }

// Plug connects a freshly booted node, which also gets local on its loopback link.
func (r Router) Plug(p Port, node machine.Machine, local ...netip.Addr) error {
	netns, err := node.Netns()
	if err != nil {
		return err
	}
	defer netns.Close()
	if err := r.Enter(func() error { return r.addLink(p, netlink.NsFd(netns.Fd())) }); err != nil {
		return err
	}
	err = node.Enter(func() error {
		link, err := netlink.LinkByName(NodeLink)
		if err != nil {
			return err
		}
		if r.merges(p) {
			if err := nic.EnableGRO(NodeLink); err != nil {
				return fmt.Errorf("switch GRO on: %w", err)
			}
		}
		index := link.Attrs().Index
		if r.onSubnet(p) {
			return errors.Join(raise(loopbackIndex, local...), joinSubnet(index, p), awaitCarrier(index))
		}
		return errors.Join(raise(loopbackIndex, local...), raise(index, p.Addrs()...), routeVia(index, routerMAC, labPrefixes), awaitCarrier(index))
	})
	if err != nil {
		return err
	}
	return r.Enter(func() error { return awaitCarrier(p.index()) })
}

func (r Router) addLink(p Port, node netlink.NsFd) error {
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.Index, attrs.MTU, attrs.HardwareAddr = p.Name, p.index(), p.mtu(), routerMAC
	attrs.NumTxQueues, attrs.NumRxQueues = 1, 1
	if r.onSubnet(p) {
		attrs.MasterIndex = bridgeIndex
	}
	veth := netlink.NewVeth(attrs)
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = NodeLink, p.mac(), node
	if err := netlink.LinkAdd(veth); err != nil {
		return fmt.Errorf("add a veth pair for %s: %w", p.Name, err)
	}
	if r.merges(p) {
		if err := nic.DisableTSO(p.Name); err != nil {
			return fmt.Errorf("switch TSO off toward %s: %w", p.Name, err)
		}
	}
	if r.onSubnet(p) {
		return errors.Join(r.attachCutter(p.index()), attachMarker(p.index()), raise(p.index()))
	}
	return errors.Join(r.attachCutter(p.index()), raise(p.index()), routeVia(p.index(), p.mac(), p.prefixes()))
}

// Unplug removes a node's link, if it has one.
func (r Router) Unplug(p Port) error {
	return r.Enter(func() error {
		if err := netlink.LinkDel(linkAt(p.index())); err != nil && !errors.Is(err, unix.ENODEV) {
			return fmt.Errorf("remove the link to %s: %w", p.Name, err)
		}
		return nil
	})
}
