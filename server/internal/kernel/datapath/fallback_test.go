package datapath

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// addTunnelLink adds an eth1 that has no Ethernet header, and leads nowhere.
func (h *host) addTunnelLink() {
	h.Do(func() error {
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		h.t.Cleanup(func() { unix.Close(fd) })
		request, _ := unix.NewIfreq("eth1")
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		return unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	})
	h.IP("link set eth1 up", "route add default dev eth1 metric 9", "route add ::/0 dev eth1 metric 2000")
}

func TestAGateWithNoLeaseSendsByNoOtherLink(t *testing.T) {
	for name, add := range map[string]func(*host){
		"Ethernet": func(h *host) {
			h.addSecondLink()
			h.IP("route add ::/0 via fe80::1 dev eth1 metric 2000", "neigh add fe80::1 lladdr 02:00:00:00:00:01 dev eth1")
		},
		"a tunnel": (*host).addTunnelLink,
	} {
		t.Run(name, func(t *testing.T) {
			eachFamily(t, func(t *testing.T, flow steering.Flow) {
				f := newFleetOf(t, add)
				accepted := make(chan net.Conn)
				f.gateway.serve(flow.Service, func(c net.Conn) { accepted <- c; <-t.Context().Done() })
				f.client.dial(flow)
				c := <-accepted
				f.gateway.IP("link set eth0 down")
				f.gate.lease.until.Store(0)
				before := counters(t, f.gate)["fenced_no_lease"]
				_, err := c.Write([]byte("goal"))
				must(t, err)
				await(t, "the fence", func() bool { return counters(t, f.gate)["fenced_no_lease"] > before })
			})
		})
	}
}

func TestAFrozenSocketSendsByNoOtherLink(t *testing.T) {
	f := newFleetOf(t, (*host).addSecondLink)
	_, server := f.connectSilently(t)
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Frozen})
	routeAll(f.gate, inHandoff)
	f.gateway.IP("link set eth0 down")
	before := counters(t, f.gate)["fenced"]
	_, err := server.Write([]byte("goal"))
	must(t, err)
	await(t, "the fence", func() bool { return counters(t, f.gate)["fenced"] > before })
}

func TestAContainerReachesTheVIPOfAGateWithNoLease(t *testing.T) {
	h, g := newGateway(t, netnstest.New(t), gateAddr, func(*host) {})
	container := newHost(t, h.Namespace, client4, 1500)
	h.Do(func() error { _, err := g.guardOtherLinks(g.objects.GateElsewhere); return err })
	g.lease.until.Store(0)
	for _, flow := range []steering.Flow{flow4, flow6} {
		h.serveEcho(flow.Service)
		echo(t, container.dial(flow), 1<<16, func() {})
	}
}

func TestALinkThatBecomesAMemberLosesItsFilter(t *testing.T) {
	h, g := newGateway(t, netnstest.New(t), gateAddr, (*host).addSecondLink)
	h.IP("link add top type bridge", "link set eth1 master top")
	h.Do(func() error { _, err := g.guardOtherLinks(g.objects.GateElsewhere); return err })
	if filters := h.Run("tc", "filter", "show", "dev", "eth1", "egress"); strings.Contains(filters, "relay-") {
		t.Error(filters)
	}
}
