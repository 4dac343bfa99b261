package datapath

// A gateway's kernel merges a flow's tunnelled packets, so that the gate and TCP run once for each batch.
// That takes three links, which outlive the agent. See bpf/gate/merged.h.

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

const (
	// MergeLink is the VXLAN-GPE device that has the kernel merge. It carries no packet.
	MergeLink = "relay-merge"

	cutLink, joinLink = "relay-cut", "relay-join"

	// retryMergingAfter spares a host that lacks a module from looking for it every second.
	retryMergingAfter = time.Minute
)

func isForMerging(link string) bool {
	return slices.Contains([]string{MergeLink, cutLink, joinLink}, link)
}

func (g *Gate) mergingChore() chore {
	var failed time.Time
	return chore{do: func() (_ bool, err error) {
		if time.Since(failed) < retryMergingAfter {
			return false, nil
		}
		if err = g.keepMerging(); err != nil {
			failed = time.Now()
		}
		return false, err
	}}
}

// keepMerging adds nothing to a host whose link does not merge, or whose fleet does not seal its tunnel yet.
// If it fails, packets come one by one.
func (g *Gate) keepMerging() error {
	if _, absent := netlink.LinkByName(MergeLink); absent != nil {
		if !g.Keys().AcceptSealed() {
			return nil
		}
		if on, err := nic.HasGRO(int(g.settings.Link)); !on {
			return err
		}
	}
	err := g.keepCutter()
	if err == nil {
		err = g.keepMerger()
	}
	if err != nil {
		return fmt.Errorf("have the kernel merge the tunnel's packets: %w", errors.Join(err, g.stopMerging()))
	}
	return nil
}

func (g *Gate) keepMerger() error {
	merger, err := nic.GPEDevice(MergeLink, TunnelPort)
	if err != nil {
		return err
	}
	return raiseBehind(merger, g.objects.GateRefuse)
}

// stopMerging leaves the cutter in use unless the merging has surely ended, since a batch that is forwarded uncut is lost.
func (g *Gate) stopMerging() error {
	merger, err := netlink.LinkByName(MergeLink)
	if err == nil {
		err = netlink.LinkDel(merger)
	}
	if err != nil && !errors.As(err, new(netlink.LinkNotFoundError)) {
		return err
	}
	return g.objects.Cutter.Put(uint32(0), uint32(0))
}

func (g *Gate) keepCutter() error {
	cut, join, err := nic.Cutter(cutLink, joinLink)
	if err != nil {
		return err
	}
	if err := errors.Join(raiseBehind(join, g.objects.GateJoin), raiseBehind(cut, g.objects.GateRefuse)); err != nil {
		return err
	}
	return g.objects.Cutter.Put(uint32(0), uint32(cut.Attrs().Index))
}

// raiseBehind sets a link up only once a program takes all that it receives. That is a filter, which outlives the pins.
func raiseBehind(link netlink.Link, program *ebpf.Program) error {
	a := link.Attrs()
	if _, err := keepFilter(uint32(a.Index), ebpf.AttachTCXIngress, a.Name, program); err != nil || a.Flags&net.FlagUp != 0 {
		return err
	}
	_ = quietIPv6(link) // or the link gets an address, which does no harm
	return netlink.LinkSetUp(link)
}
