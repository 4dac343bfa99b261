package datapath

import (
	"fmt"
	"math"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

var (
	vip4    = netip.MustParseAddr("192.0.2.1")
	vip6    = netip.MustParseAddr("2001:db8::1")
	client4 = netip.MustParseAddr("10.0.1.2")
	client6 = netip.MustParseAddr("fd00:1::2")

	frontAddr = netip.MustParseAddr("10.0.2.2")
	gateAddr  = netip.MustParseAddr("10.0.3.2")
	peerAddr  = netip.MustParseAddr("10.0.4.2")

	layout = steering.Layout{
		VIPs:    []netip.Addr{vip4, vip6},
		Buckets: 256,
		HashKey: [16]byte([]byte("0123456789abcdef")),
	}

	flow4 = steering.NewFlow(netip.AddrPortFrom(client4, 40000), netip.AddrPortFrom(vip4, 7000))
	flow6 = steering.NewFlow(netip.AddrPortFrom(client6, 40000), netip.AddrPortFrom(vip6, 7000))
)

const underlayMTU = 1500 + TunnelOverhead

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eachFamily(t *testing.T, test func(*testing.T, steering.Flow)) {
	t.Run("IPv4", func(t *testing.T) { test(t, flow4) })
	t.Run("IPv6", func(t *testing.T) { test(t, flow6) })
}

func bpffs(t testing.TB) string {
	dir := t.TempDir()
	must(t, unix.Mount("bpf", dir, "bpf", 0, ""))
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

// A host is a namespace whose eth0 leads to a router.
type host struct {
	*netnstest.Namespace
	t      testing.TB
	config Config
	router *netnstest.Namespace
}

// newHost joins a host at 10.0.N.2 and fd00:N::2 to the router.
func newHost(t testing.TB, router *netnstest.Namespace, addr netip.Addr, mtu int) *host {
	h := &host{netnstest.New(t), t, Config{Link: "eth0", Addr: addr, Layout: layout, PinDir: bpffs(t)}, router}
	n := addr.As4()[2]
	port := fmt.Sprint("port", n)
	netnstest.Veth(router, port, h.Namespace, "eth0")
	router.IP(
		fmt.Sprintf("link set %s mtu %d", port, mtu),
		fmt.Sprintf("addr add 10.0.%d.1/24 dev %s", n, port),
		fmt.Sprintf("addr add fd00:%d::1/64 dev %s nodad", n, port))
	h.IP(
		fmt.Sprintf("link set eth0 mtu %d", mtu),
		fmt.Sprintf("addr add 10.0.%d.2/24 dev eth0", n),
		fmt.Sprintf("addr add fd00:%d::2/64 dev eth0 nodad", n),
		fmt.Sprintf("route add default via 10.0.%d.1", n),
		fmt.Sprintf("route add default via fd00:%d::1", n))
	return h
}

func loneHost(t testing.TB, addr netip.Addr) *host {
	return newHost(t, netnstest.New(t), addr, underlayMTU)
}

func (h *host) openFront() (f *Front) {
	h.Do(func() (err error) {
		if f, err = OpenFront(h.config); err != nil {
			return err
		}
		h.t.Cleanup(func() { must(h.t, f.Close()) })
		return f.Attach()
	})
	return f
}

func (h *host) openGate() (g *Gate) {
	h.Do(func() (err error) {
		if g, err = OpenGate(h.config); err != nil {
			return err
		}
		h.t.Cleanup(func() { must(h.t, g.Close()) })
		leaseForEver(g)
		must(h.t, g.OpenPort(flow4.Service.Port(), NoOwner))
		return g.Attach()
	})
	return g
}

func leaseForEver(g *Gate) {
	g.lease.until.Store(math.MaxInt64)
	g.lease.resetsUntil.Store(math.MaxInt64)
	g.lease.reachedUntil.Store(math.MaxInt64 / 2)
}

// A fleet is a client, a front and two gateways around one router. The front
// steers everything to the first gateway, which delivers it.
type fleet struct {
	router            *netnstest.Namespace
	client, frontHost *host
	gateway, peerHost *host
	front             *Front
	gate, peer        *Gate
}

func newFleet(t testing.TB) *fleet { return newFleetOf(t, func(*host) {}) }

// newFleetOf lets prepare change the front's and the gateways' hosts before their datapaths start.
func newFleetOf(t testing.TB, prepare func(*host)) *fleet {
	router := netnstest.New(t)
	router.Sysctl("net.ipv4.ip_forward", "1")
	router.Sysctl("net.ipv4.conf.all.rp_filter", "0")
	router.Sysctl("net.ipv4.conf.default.rp_filter", "0")
	router.Sysctl("net.ipv6.conf.all.forwarding", "1")

	f := &fleet{router: router, client: newHost(t, router, client4, 1500)}
	f.frontHost = newHost(t, router, frontAddr, underlayMTU)
	prepare(f.frontHost)
	f.front = f.frontHost.openFront()
	f.gateway, f.gate = newGateway(t, router, gateAddr, prepare)
	f.peerHost, f.peer = newGateway(t, router, peerAddr, prepare)
	router.IP("route add "+vip4.String()+" via 10.0.2.2", "route add "+vip6.String()+" via fd00:2::2")

	for b := range steering.Bucket(layout.Buckets) {
		f.front.Steer(b, gateAddr, 1)
	}
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 1})
	return f
}

func newGateway(t testing.TB, router *netnstest.Namespace, addr netip.Addr, prepare func(*host)) (*host, *Gate) {
	h := newHost(t, router, addr, underlayMTU)
	prepare(h)
	h.IP("addr add " + vip4.String() + " dev lo")
	h.AddAddr("lo", vip6.String())
	g := h.openGate()
	must(t, g.SetMember(frontAddr, true))
	must(t, g.SetMember(gateAddr, true))
	must(t, g.AddFront(frontAddr, false))
	return h, g
}

func routeAll(g *Gate, r steering.Route) {
	for b := range steering.Bucket(layout.Buckets) {
		g.SetBucket(b, r)
	}
}
