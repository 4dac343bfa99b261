package datapath

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/firewall"
)

// leastTunnelled is two headers, IP and TCP. No datagram that tunnels a packet is so short, and every signal is shorter.
const leastTunnelled = 40

// guardOtherLinks keeps forged packets, and those of a gate with no lease, from leaving by
// the host's other links: see bpf/host/forgery.h and bpf/host/direct.h.
// It uses filters on every kernel, since links come and go, and a filter leaves no pin behind.
func (n *node) guardOtherLinks(program *ebpf.Program) (changed bool, _ error) {
	info, err := program.Info()
	if err != nil {
		return false, err
	}
	id, _ := info.ID()
	links, err := netlink.LinkList()
	whole := err == nil
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil // the next time will do for any that it missed
	}
	var bare []net.Interface
	for _, link := range links {
		device := uint32(link.Attrs().Index)
		if !n.isWayOut(link) {
			err = errors.Join(err, n.unguard(device))
			continue
		}
		if filters, _ := listFilters(device, ebpf.AttachTCXEgress); slices.Contains(programsOf(filters), id) {
			continue
		}
		if attached, _ := attachedPrograms(device, ebpf.AttachTCXEgress); slices.Contains(attached, id) {
			continue
		}
		failed := n.guard(device, program)
		if failed == nil { // an earlier daemon's program would go by an old lease
			failed = detachTCX(n.guardPin(device))
		} else if hasTCX() { // other software has the filter's place
			failed = n.attachTCX(n.guardPin(device), program, device, ebpf.AttachTCXEgress)
		} else { // the error stands, for a firewall's rule is no fence
			bare = append(bare, net.Interface{Index: int(device), Name: link.Attrs().Name})
		}
		if failed != nil {
			err = errors.Join(err, fmt.Errorf("keep forged packets from leaving by %s: %w", link.Attrs().Name, failed))
		} else {
			changed = true
		}
	}
	if whole && !hasTCX() {
		err = errors.Join(err, firewall.Datagrams{From: unpackAddr(n.settings.Addr), Port: TunnelPort, Size: leastTunnelled}.Drop(bare))
	}
	return changed, err
}

// isWayOut leaves out a member of a bond or a bridge, which hears no answer to its own ARP.
func (n *node) isWayOut(link netlink.Link) bool {
	a := link.Attrs()
	isMember := a.MasterIndex != 0 && (a.Slave == nil || a.Slave.SlaveType() != "vrf")
	return uint32(a.Index) != n.settings.Link && a.Flags&net.FlagLoopback == 0 && a.Name != tapName && a.Name != ticksName && !isForMerging(a.Name) && link.Type() != "dummy" && !isMember
}

// guard replaces the filter of an earlier daemon, which has the same handle.
func (n *node) guard(device uint32, program *ebpf.Program) error {
	if err := addClsact(device); err != nil {
		return err
	}
	attrs := netlink.FilterAttrs{
		LinkIndex: int(device), Parent: netlink.HANDLE_MIN_EGRESS, Protocol: unix.ETH_P_ALL,
		Priority: 3, Handle: TunnelPort, // clear of the priorities that the datapath would need here
	}
	if n.role() == "front" {
		attrs.Handle++
	}
	return netlink.FilterReplace(&netlink.BpfFilter{FilterAttrs: attrs, Name: n.guardName(), Fd: program.FD(), DirectAction: true})
}

// unguard is for a link that is no longer a way out. Nothing would replace its filter, which would go by an old lease.
func (n *node) unguard(device uint32) error {
	return errors.Join(removeFilter(device, ebpf.AttachTCXEgress, n.guardName()), detachTCX(n.guardPin(device)))
}

func (n *node) guardPin(device uint32) string {
	return filepath.Join(n.dir, fmt.Sprint("elsewhere_", device))
}

func (n *node) guardName() string { return "relay-" + n.role() + "-elsewhere" }

func (n *node) guardingChore(program *ebpf.Program) chore {
	return chore{"attached a filter to another link, so that no user can tunnel packets by it", func() (bool, error) { return n.guardOtherLinks(program) }}
}
