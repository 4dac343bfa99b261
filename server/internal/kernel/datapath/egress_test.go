package datapath

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

var egress4, egress6 = netip.MustParsePrefix("192.0.2.128/30"), netip.MustParsePrefix("2001:db8:e::/64")

func TestTheFrontHashesLegsAsGoDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for buckets, egress := range map[uint32][]netip.Prefix{
		1 << 10: {netip.MustParsePrefix("192.0.2.129/32")},
		1 << 12: {netip.MustParsePrefix("2001:db8:e::5/128")},
		1 << 15: {egress6, egress4},
		1 << 20: {netip.MustParsePrefix("10.9.8.0/21"), egress6},
	} {
		l, f := layout, detachedFront(t, buckets, egress...)
		l.Buckets, l.Egress = buckets, egress
		flows := []steering.Flow{flow4, flow6}
		for _, backend := range []netip.AddrPort{flow4.Client, flow6.Client} {
			if rows := l.Rows(backend.Addr()); rows > 0 {
				flows = append(flows, steering.NewFlow(backend, netip.AddrPortFrom(l.EgressFor(backend.Addr()).Addr(), 7403))) // no health check
				for range 50 {
					flows = append(flows, l.Leg(steering.Bucket(random.Uint32N(buckets)), backend, random.IntN(rows)))
				}
			}
		}
		for _, flow := range flows {
			epoch := steering.Epoch(l.Bucket(flow))
			f.Steer(l.Bucket(flow), gateAddr, epoch)
			header := tunnel{from: frontAddr, to: gateAddr, port: 0xc000 | uint16(l.Hash(flow)>>50), epoch: epoch}
			fate{redirect, "steered_to_owner", arriving(header.around(request(flow)))}.check(t, f, f.objects.FrontIngress, arriving(request(flow)))
		}
	}
}

// A legFleet has egress addresses, and its client is a backend.
type legFleet struct {
	*fleet
	leg     steering.Flow
	backend *net.TCPListener
}

func newLegFleet(t *testing.T, backend netip.AddrPort) *legFleet {
	f := &legFleet{fleet: newFleetOf(t, func(h *host) {
		h.config.Layout.Egress = []netip.Prefix{egress4, egress6}
		h.setMTU(1500)
		h.Sysctl("net.ipv4.tcp_ecn", "1")
	})}
	f.router.IP("route add "+egress4.String()+" via 10.0.2.2", "route add "+egress6.String()+" via fd00:2::2")
	for _, h := range []*host{f.gateway, f.peerHost} {
		h.Do(func() error { return announce.MakeLocal(nil, egress4, egress6) })
	}
	f.leg = f.gate.layout.Leg(7, backend, 0)
	f.client.Do(func() (err error) {
		f.backend, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(backend))
		return err
	})
	f.client.Sysctl("net.ipv4.tcp_invalid_ratelimit", "0")
	t.Cleanup(func() { f.backend.Close() })
	return f
}

func (h *host) withRepair(do func(*repair.Host) error) error {
	return h.Enter(func() error {
		r, err := repair.Open()
		if err != nil {
			return err
		}
		defer r.Close()
		r.Routed = egress6
		return do(r)
	})
}

// dialLeg returns both ends.
func (f *legFleet) dialLeg(t *testing.T, from *host) (leg, backend net.Conn, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var fd int
	if err := from.withRepair(func(r *repair.Host) error { fd, err = r.Dial(ctx, f.leg.Service, f.leg.Client, MarkDial); return err }); err != nil {
		return nil, nil, err
	}
	const usesECN = 8
	if info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO); err != nil || info.Options&usesECN != 0 {
		t.Errorf("the leg has ECN, or error %v", err)
	}
	file := os.NewFile(uintptr(fd), "leg")
	defer file.Close()
	leg, err = net.FileConn(file)
	must(t, err)
	backend, err = f.backend.Accept()
	must(t, err)
	for _, c := range []net.Conn{leg, backend} {
		must(t, c.SetDeadline(time.Now().Add(2*time.Minute)))
		t.Cleanup(func() { c.Close() })
	}
	return leg, backend, nil
}

func TestALegCarriesFullSegments(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newLegFleet(t, flow.Client)
		f.client.cutBatches()
		leg, backend, err := f.dialLeg(t, f.gateway)
		must(t, err)
		go func() { _, _ = io.Copy(backend, backend) }()
		echo(t, leg, 1<<18, func() {})
		wantNoDrops(t, f.front, f.gate)
	})
}

func TestOnlyTheAgentBeginsAConnectionOnAnEgressAddress(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		g, syn := detachedGate(t, egress4, egress6), layers.TCP{SYN: true}
		routeAll(g, local)
		flow.Service = netip.AddrPortFrom(g.layout.EgressFor(flow.Client.Addr()).Addr(), flow.Service.Port()) // which is open
		fate{verdict: drop, counter: "drop_other_user"}.check(t, g, g.objects.GateEgress, leaving(reply(flow, syn)))
		fate{verdict: drop, counter: "drop_closed_port"}.check(t, g, g.objects.GateIngress, arriving(fromFront.around(segment(flow.Client, flow.Service, syn, nil))))
	})
}

func TestASuccessorsDialSparesAnUnheardGatewaysLeg(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newLegFleet(t, flow.Client)
		leg, backend, err := f.dialLeg(t, f.gateway)
		must(t, err)
		go func() { _, _ = io.Copy(backend, backend) }()
		must(t, f.gate.SetMember(peerAddr, true))
		f.gate.AllowResets(0)
		routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2, Quiet: true, Peer: gateAddr})
		f.steerAll(peerAddr, 2)

		for _, h := range []*host{f.peerHost, f.gateway} {
			if _, _, err := f.dialLeg(t, h); !errors.Is(err, repair.ErrTaken) {
				t.Errorf("a dial on its tuple from %v: error %v", h.config.Addr, err)
			}
		}
		echo(t, leg, 1000, func() {})
	})
}

func TestASearchEndsOnlyADeadGatewaysLeg(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newLegFleet(t, flow.Client)
		_, backend, err := f.dialLeg(t, f.gateway)
		must(t, err)
		search := func(h *host) {
			_ = h.withRepair(func(r *repair.Host) error { return r.Provoke(f.leg.Service, f.leg.Client, MarkSearch) })
		}
		routeAll(f.peer, inherited)
		for h, g := range map[*host]*Gate{f.gateway: f.gate, f.peerHost: f.peer} {
			search(h)
			await(t, "the search is kept in", func() bool { return counters(t, g)["fenced"] == 1 })
		}

		routeAll(f.peer, local)
		f.steerAll(peerAddr, 2)
		search(f.peerHost)
		if _, err := backend.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
			t.Errorf("the backend read error %v", err)
		}
	})
}

func (f *legFleet) firewallStopsLeg() (stops bool) {
	f.gateway.Do(func() error { stops = repair.FirewallStops(f.leg.Service, f.leg.Client, MarkRehearsal); return nil })
	return stops
}

func TestAFirewallThatDropsTheAnswersToALegIsFound(t *testing.T) {
	bug, f := testkit.KnownBug(t, "R17b"), newLegFleet(t, flow4.Client)
	f.gateway.Run("nft", "table inet patch { chain in { type filter hook input priority 0; ip daddr "+egress4.String()+" drop; }; }")
	if !f.firewallStopsLeg() {
		bug.Errorf("the gateway would count its backend as reached")
	}
}

func TestARehearsalMeetsTheFirewallAndNeverLeaves(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newLegFleet(t, flow.Client)
		if f.firewallStopsLeg() {
			t.Error("it finds a firewall where there is none")
		}
		if seen := counters(t, f.gate); seen["sent"]+seen["fenced"] > 0 {
			t.Errorf("the gate took it for a leg's: %v", seen)
		}
		wantNoDrops(t, f.front, f.gate)
		f.gateway.Run("nft", "table inet patch { chain out { type filter hook output priority 0; "+
			"ip saddr "+egress4.String()+" drop; ip6 saddr "+egress6.String()+" reject; }; }")
		if !f.firewallStopsLeg() {
			t.Error("it misses the firewall")
		}
	})
}

func TestALegMovesToAnotherGateway(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newLegFleet(t, flow.Client)
		leg, backend, err := f.dialLeg(t, f.gateway)
		must(t, err)
		go func() { _, _ = io.Copy(backend, backend) }()
		echo(t, leg, 1000, func() {})

		routeAll(f.gate, steering.Route{})
		file, err := leg.(*net.TCPConn).File()
		must(t, err)
		defer file.Close()
		var snapshot *repair.Snapshot
		frozen := time.Now()
		must(t, f.gateway.withRepair(func(r *repair.Host) error { snapshot, err = r.Dump(int(file.Fd()), repair.DumpOptions{}); return err }))
		must(t, f.peerHost.withRepair(func(r *repair.Host) error {
			fd, err := r.Restore(snapshot, time.Since(frozen))
			if err != nil {
				return err
			}
			routeAll(f.peer, local)
			f.steerAll(peerAddr, 2)
			file = os.NewFile(uintptr(fd), "leg")
			return r.Activate(fd, snapshot)
		}))
		defer file.Close()
		moved, err := net.FileConn(file)
		must(t, err)
		defer moved.Close()
		echo(t, moved, 100_000, func() {})
	})
}

// BenchmarkAClientBesideEgress is what egress addresses add to a client's packet.
func BenchmarkAClientBesideEgress(b *testing.B) {
	for name, egress := range map[string][]netip.Prefix{"without": nil, "with": {egress4, egress6}} {
		g := detachedGate(b, egress...)
		routeAll(g, local)
		b.Run(name, func(b *testing.B) {
			v, took, err := g.objects.GateEgress.Benchmark(leaving(reply(flow4, ack)), b.N, b.ResetTimer)
			if err != nil || verdict(v) != pass {
				b.Fatalf("verdict %d, error %v", v, err)
			}
			b.ReportMetric(float64(took), "ns/op")
		})
	}
}
