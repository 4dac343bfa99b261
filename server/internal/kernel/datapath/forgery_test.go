package datapath

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// A forgery is a way to send a tunnelled packet that needs no privilege.
type forgery func(fd int, datagram []byte) ([]byte, error)

var forgeries = map[string]forgery{
	"plainly":         func(_ int, datagram []byte) ([]byte, error) { return datagram, nil },
	"by another link": func(fd int, datagram []byte) ([]byte, error) { return datagram, unix.BindToDevice(fd, "eth1") },
	"in a batch, behind a signal": func(fd int, datagram []byte) ([]byte, error) {
		return append(bytes.Repeat([]byte{kindPing}, len(datagram)), datagram...), unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, len(datagram))
	},
}

// forge sends a gate a SYN from a client, and reports whether the host's firewall dropped it.
func (h *host) forge(how forgery, to netip.Addr) (dropped bool) {
	const outerHeaders = 20 + 8
	syn := segment(flow4.Client, flow4.Service, layers.TCP{SYN: true}, nil)
	h.Do(func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		must(h.t, unix.Bind(fd, &unix.SockaddrInet4{Addr: h.config.Addr.As4()}))
		datagram, err := how(fd, fromFront.around(syn)[outerHeaders:])
		dropped = errors.Is(unix.Sendto(fd, datagram, 0, &unix.SockaddrInet4{Addr: to.As4(), Port: TunnelPort}), unix.EPERM)
		return err
	})
	return dropped
}

// addSecondLink joins the host to its router once more.
func (h *host) addSecondLink() {
	n := h.config.Addr.As4()[2]
	netnstest.Veth(h.router, fmt.Sprint("spare", n), h.Namespace, "eth1")
	h.router.IP(fmt.Sprintf("addr add 10.1.%d.1/24 dev spare%d", n, n))
	h.IP(fmt.Sprintf("addr add 10.1.%d.2/24 dev eth1", n), fmt.Sprintf("route add default via 10.1.%d.1 metric 9", n))
}

func TestALinkThatIsAddedLaterIsGuardedOnce(t *testing.T) {
	h := loneHost(t, frontAddr)
	guards := func() int {
		return strings.Count(h.Run("tc", "filter", "show", "dev", "eth1", "egress"), "relay-front-elsewhere")
	}
	first := h.openFront()
	h.addSecondLink()
	h.Do(func() error { _, err := first.guardingChore(first.objects.FrontElsewhere).do(); return err })
	if n := guards(); n != 1 {
		t.Fatalf("%d filters", n)
	}
	if h.openFront(); guards() != 1 {
		t.Errorf("%d filters after a restart", guards())
	}
}

func TestALinkThatCanTakeNoFilterIsGuardedToo(t *testing.T) {
	if !hasTCX() {
		t.Skip("the next test is for kernels without tcx")
	}
	f := newFleetOf(t, func(h *host) { h.addSecondLink(); h.Run("tc", "qdisc", "add", "dev", "eth1", "ingress") })
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 2})
	front := f.frontHost.openFront() // a restart
	f.frontHost.Do(func() error {
		changed, err := front.guardOtherLinks(front.objects.FrontElsewhere)
		if changed || err != nil {
			t.Errorf("looking again: changed %v, error %v", changed, err)
		}
		return nil
	})
	f.frontHost.forge(forgeries["by another link"], gateAddr)
	await(t, "its fate", func() bool { return counters(t, front)["drop_forged"]+counters(t, f.gate)["delivered"] > 0 })
	if counters(t, f.gate)["delivered"] > 0 {
		t.Error("the gate delivered it")
	}
}

func TestWithoutTCXALinkThatCanTakeNoFilterGetsARule(t *testing.T) {
	if hasTCX() {
		t.Skip("this kernel has tcx")
	}
	loadLegacyTables()
	f := newFleetOf(t, func(h *host) { h.addSecondLink(); h.Run("tc", "qdisc", "add", "dev", "eth1", "ingress") })
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 2})
	for _, when := range []string{"before", "after"} {
		if !f.frontHost.forge(forgeries["by another link"], gateAddr) || counters(t, f.gate)["delivered"] > 0 {
			t.Errorf("%s a reload of the firewall, it left the host", when)
		}
		f.frontHost.Run("nft", "flush ruleset")
	}

	look := func() {
		_ = f.frontHost.Enter(func() error { _, err := f.front.guardOtherLinks(f.front.objects.FrontElsewhere); return err })
	}
	tables := func() int { look(); return strings.Count(f.frontHost.Run("nft", "list tables"), "relay-link") }
	before := tables()
	f.frontHost.Run("tc", "qdisc", "del", "dev", "eth1", "ingress")
	if after := tables(); before != 1 || after != 0 {
		t.Errorf("%d tables while the link took no filter, and %d once it did", before, after)
	}
}

func TestNoSocketOnAMemberCanTunnel(t *testing.T) {
	f := newFleetOf(t, (*host).addSecondLink)
	for _, g := range []*Gate{f.gate, f.peer} {
		routeAll(g, steering.Route{Kind: steering.Local, Epoch: 2})
		must(t, g.SetMember(peerAddr, true))
	}
	shared := f.peerHost.openFront()
	for _, h := range []*host{f.frontHost, f.gateway, f.peerHost} {
		h.Run("nft", "flush ruleset")
	}
	for name, c := range map[string]struct {
		from *host
		gate *Gate
		to   netip.Addr
	}{
		"a front":                  {f.frontHost, f.gate, gateAddr},
		"a gateway":                {f.gateway, f.peer, peerAddr},
		"a host that is both":      {f.peerHost, f.gate, gateAddr},
		"such a host, to its gate": {f.peerHost, f.peer, peerAddr},
	} {
		for way, how := range forgeries {
			if way == "by another link" && c.to == c.from.config.Addr {
				continue // there is no such way to itself
			}
			t.Run(name+"/"+way, func(t *testing.T) {
				// On loopback a batch stays whole, and is taken for one signal.
				stopped := func() (n uint64) {
					for _, node := range []counting{f.front, f.gate, f.peer, shared} {
						n += counters(t, node)["drop_forged"] + counters(t, node)["drop_bad_signal"]
					}
					return n
				}
				before, delivered := stopped(), counters(t, c.gate)["delivered"]
				c.from.forge(how, c.to)
				await(t, "its fate", func() bool { return stopped() > before || counters(t, c.gate)["delivered"] > delivered })
				if stopped() == before {
					t.Error("the gate delivered it")
				}
			})
		}
	}
}
