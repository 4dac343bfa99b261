package datapath

import (
	"testing"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAFrontThatMovesUpALinkLeavesNothingInItsWay(t *testing.T) {
	f := newFleet(t)
	f.frontHost.stackOn("bridge")
	f.router.IP("neigh flush all")
	f.frontHost.openFront()
	f.gateway.serveEcho(flow4.Service)
	echo(t, f.client.dial(flow4), 1<<16, func() {})
}

// The second link has an ingress qdisc, so it is guarded by tcx.
func TestALinkThatBecomesAMemberLosesItsPinnedGuard(t *testing.T) {
	needTCX(t)
	h := loneHost(t, gateAddr)
	h.addSecondLink()
	h.Run("tc", "qdisc", "add", "dev", "eth1", "ingress")
	g := h.openGate()
	h.IP("link add top type bridge", "link set eth1 master top")
	h.Do(func() error {
		link, err := netlink.LinkByName("eth1")
		if err != nil {
			return err
		}
		if _, err := g.guardOtherLinks(g.objects.GateElsewhere); err != nil {
			return err
		}
		left, err := attachedPrograms(uint32(link.Attrs().Index), ebpf.AttachTCXEgress)
		if len(left) > 0 {
			t.Errorf("programs %v are left on eth1", left)
		}
		return err
	})
}

// As after going back to 0.1.0, which does not know the filter.
func TestTheGuardOfAnEarlierIncarnationStopsNothing(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		earlier, err := f.gate.objects.GateElsewhere.Clone()
		must(t, err)
		defer earlier.Close()
		passes := func() bool {
			v, _, err := run(earlier, leaving(reply(flow, ack)))
			must(t, err)
			return v == pass
		}
		f.gate.Retire()
		if passes() {
			t.Error("a retired gate may send")
		}
		must(t, f.gate.Reincarnate())
		must(t, f.gate.Close())
		f.gateway.openGate()
		if !passes() {
			t.Error("the next incarnation may not send")
		}
	})
}
