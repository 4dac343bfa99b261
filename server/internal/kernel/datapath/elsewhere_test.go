package datapath

import (
	"net"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func TestALegIsFencedOnAnotherLinkToo(t *testing.T) {
	t.Parallel()
	g := detachedGate(t, egress4, egress6)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		flow.Service = netip.AddrPortFrom(g.layout.EgressFor(flow.Client.Addr()).Addr(), flow.Service.Port())
		expect := func(tcp layers.TCP, want fate) {
			t.Helper()
			want.check(t, g, g.objects.GateElsewhere, leaving(reply(flow, tcp)))
		}
		routeAll(g, local)
		expect(ack, fate{verdict: pass})
		expect(layers.TCP{SYN: true}, fate{verdict: drop, counter: "drop_other_user"})
		routeAll(g, forward)
		expect(layers.TCP{RST: true, ACK: true}, fate{verdict: redirect, counter: "fenced"})
	})
}

func TestALegThatIsDestroyedSendsNoResetByAnotherLink(t *testing.T) {
	t.Parallel()
	f := newLegFleet(t, flow4.Client)
	f.gateway.addSecondLink()
	f.gateway.IP("route add " + client4.String() + " via 10.1.3.1")
	f.gateway.Do(func() error { _, err := f.gate.guardOtherLinks(f.gate.objects.GateElsewhere); return err })
	_, backend, err := f.dialLeg(t, f.gateway)
	must(t, err)
	f.gateway.Do(func() error {
		table, err := sockdiag.Open()
		must(t, err)
		defer table.Close()
		victim, err := table.Pick(f.leg.Service, f.leg.Client)
		must(t, err)
		must(t, f.gate.NoteDestroyed(victim.Cookie))
		return victim.Destroy()
	})
	wasReset := func() bool { return tcpState(t, backend.(*net.TCPConn)) != unix.BPF_TCP_ESTABLISHED }
	if await(t, "its reset", func() bool { return wasReset() || counters(t, f.gate)["fenced"] > 0 }); wasReset() {
		t.Error("its backend was reset")
	}
}
