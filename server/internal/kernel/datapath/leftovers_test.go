package datapath

import (
	"testing"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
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
