package datapath

import (
	"fmt"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

const (
	ticksName = "relay-ticks"
	tickEvery = 110 * time.Millisecond // just over ASK_EVERY
)

// keepTicks gives the front frames to make questions of, with no daemon and no traffic: see bpf/liveness/standing.h.
func (f *Front) keepTicks() (changed bool, err error) {
	device, changed, err := nic.Ticker(ticksName, tickEvery)
	if err != nil {
		return false, fmt.Errorf("start the timer of the link %s: %w", ticksName, err)
	}
	program := f.objects.FrontTick
	info, err := program.Info()
	if err != nil {
		return false, err
	}
	id, _ := info.ID()
	if filters, _ := listFilters(device, ebpf.AttachTCXEgress); slices.Contains(programsOf(filters), id) {
		return changed, nil
	}
	if err := addClsact(device); err != nil {
		return false, err
	}
	attrs := netlink.FilterAttrs{LinkIndex: int(device), Parent: netlink.HANDLE_MIN_EGRESS, Protocol: unix.ETH_P_ALL, Priority: 1, Handle: TunnelPort}
	err = netlink.FilterReplace(&netlink.BpfFilter{FilterAttrs: attrs, Name: "relay-front-tick", Fd: program.FD(), DirectAction: true})
	return err == nil, err
}
