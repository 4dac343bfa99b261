package datapath

import (
	"slices"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// withoutTCX makes any kernel attach as an old one does, until the test ends.
func withoutTCX(t *testing.T) {
	probe := hasTCX
	hasTCX = func() bool { return false }
	t.Cleanup(func() { hasTCX = probe })
}

// addForeignFilter attaches another software's program, which ends every packet's way through the filters.
func (h *host) addForeignFilter(t *testing.T, priority uint16) ebpf.ProgramID {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.Return()},
	})
	must(t, err)
	defer program.Close()
	h.Do(func() error {
		s, err := h.config.settings()
		must(t, err)
		must(t, addClsact(s.Link))
		attrs := netlink.FilterAttrs{LinkIndex: int(s.Link), Parent: netlink.HANDLE_MIN_INGRESS, Protocol: unix.ETH_P_ALL, Priority: priority}
		return netlink.FilterAdd(&netlink.BpfFilter{FilterAttrs: attrs, Name: "foreign", Fd: program.FD(), DirectAction: true})
	})
	return programID(t, program)
}

func TestFiltersAttachAsLinksDo(t *testing.T) {
	withoutTCX(t)
	t.Run("replacing", TestAttachReplacesTheEarlierProgram)
	t.Run("other pins", TestOtherPinsAreRefusedWhileTheOldProgramsRun)
	t.Run("sharing a link", TestAFrontRunsBeforeTheGateOnItsLink)
}

func TestAFilterTakesAndRetakesFirstPlace(t *testing.T) {
	withoutTCX(t)
	h := loneHost(t, frontAddr)
	var foreign []ebpf.ProgramID
	for range 2 {
		foreign = slices.Insert(foreign, 0, h.addForeignFilter(t, 1))
		want := append([]ebpf.ProgramID{programID(t, h.openFront().objects.FrontIngress)}, foreign...)
		if got := h.ingressPrograms(); !slices.Equal(got, want) {
			t.Errorf("programs %v, want %v", got, want)
		}
	}
}

func TestAFilterLeavesItsOldLink(t *testing.T) {
	withoutTCX(t)
	h := loneHost(t, frontAddr)
	h.IP("link add eth1 type veth")
	moved := h.config
	moved.Link = "eth1"
	must(t, h.tryOpen("front", h.config))
	h.IP("addr add " + frontAddr.String() + "/32 dev eth1")
	must(t, h.tryOpen("front", moved))
	if left := h.ingressPrograms(); len(left) > 0 {
		t.Errorf("programs %v are left on eth0", left)
	}
}

func TestAFilterThatCannotRunFirstIsRefused(t *testing.T) {
	withoutTCX(t)
	for want, obstruct := range map[string]func(*host){
		"an ingress qdisc": func(h *host) { h.Run("tc", "qdisc", "add", "dev", "eth0", "ingress") },
		"before the gate":  func(h *host) { h.addForeignFilter(t, 1); h.openFront() },
	} {
		h := loneHost(t, gateAddr)
		obstruct(h)
		if err := h.tryOpen("gate", h.config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want %q", err, want)
		}
	}
}
