// Package fabric is the lab's network: one router, with a veth pair to each
// node. It has routes only to addresses reserved for tests and documents.
package fabric

import (
	"cmp"
	"net"
	"net/netip"
)

// NodeLink is the name of every node's only link.
const NodeLink = "eth0"

const (
	// OrdinaryMTU is that of every client's link, and of any other by default.
	OrdinaryMTU = 1500

	// ClientAddrs is how many source addresses a client has in each family.
	ClientAddrs = 16
)

// The addresses that the service answers on.
var (
	VIP4 = netip.MustParseAddr("192.0.2.1")
	VIP6 = netip.MustParseAddr("2001:db8:ffff::1")
)

// The addresses from which legs may leave. They are outside a flat lab's subnet.
var (
	Egress4 = netip.MustParsePrefix("192.0.2.128/25")
	Egress6 = netip.MustParsePrefix("2001:db8:fffe::/64")
)

// Steered is all that the router sends to the fronts.
var Steered = []netip.Prefix{single(VIP4), single(VIP6), Egress4, Egress6}

// RouterAddr is the router's own address.
var RouterAddr = netip.MustParseAddr("198.18.0.1")

var (
	labPrefixes = []netip.Prefix{
		netip.MustParsePrefix("198.18.0.0/15"),
		netip.MustParsePrefix("192.0.2.0/24"),
		netip.MustParsePrefix("2001:db8::/32"),
	}
	routerAddrs = []netip.Addr{RouterAddr, netip.MustParseAddr("2001:db8::1")}
	routerMAC   = net.HardwareAddr{2, 0, 198, 18, 0, 1}
)

// A Zone is the first subnet of one kind of node.
type Zone int

// The zones. Every one but Gateways is a single subnet.
const (
	Fronts   Zone = 1
	Stores   Zone = 2
	Services Zone = 3
	Clients  Zone = 4
	Routers  Zone = 5
	Gateways Zone = 10
)

// PerSubnet is how many nodes a subnet holds.
const PerSubnet = 250

// A Port is a node's place on the router. It decides the node's addresses:
//
//	fleet:  198.18.SUBNET.HOST   2001:db8:0:SUBNET::HOST
//	client: 198.19.HOST.1-16     2001:db8:1:HOST::1-16
type Port struct {
	Name   string // of the node, and of the router's link to it
	Zone   Zone
	Number int // from 1
	MTU    int // of a fleet's node; zero means OrdinaryMTU
}

// RouterItself stands, in a cut, for what the router sends: its health checks.
var RouterItself = Port{Name: "the router"}

func (p Port) subnet() byte { return byte(int(p.Zone) + (p.Number-1)/PerSubnet) }
func (p Port) host() byte   { return byte((p.Number-1)%PerSubnet + 1) }

// index is the interface index of the router's link. It is the same at every boot.
func (p Port) index() int { return int(p.subnet())<<8 | int(p.host()) }

// Addr returns the node's first IPv4 address.
func (p Port) Addr() netip.Addr { return p.Addrs()[0] }

// Addrs returns all of the node's addresses, IPv4 first.
func (p Port) Addrs() []netip.Addr {
	var addrs []netip.Addr
	for _, prefix := range p.prefixes() {
		addr := prefix.Addr()
		if prefix.IsSingleIP() {
			addrs = append(addrs, addr)
			continue
		}
		for range ClientAddrs {
			addr = addr.Next()
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// prefixes returns what the router sends to this port.
func (p Port) prefixes() []netip.Prefix {
	if p.Zone == Clients {
		return []netip.Prefix{
			netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, p.host(), 0}), 24),
			netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 5: 1, 7: p.host()}), 64),
		}
	}
	return []netip.Prefix{
		single(netip.AddrFrom4([4]byte{198, 18, p.subnet(), p.host()})),
		single(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 7: p.subnet(), 15: p.host()})),
	}
}

func (p Port) mac() net.HardwareAddr { return append(net.HardwareAddr{2, 0}, p.Addr().AsSlice()...) }

func (p Port) mtu() int {
	if p.Zone == Clients {
		return OrdinaryMTU
	}
	return cmp.Or(p.MTU, OrdinaryMTU)
}

func single(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }
