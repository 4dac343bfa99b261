package datapath

import (
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// keepBackstop keeps clients' segments from this host's stack, which would reset them, if the front's programs go.
// It is a filter, which outlives the pins. Without tcx the programs are filters themselves.
func (f *Front) keepBackstop() (changed bool, _ error) {
	if !hasTCX() {
		return false, nil
	}
	program := f.objects.FrontBackstop
	info, err := program.Info()
	if err != nil {
		return false, err
	}
	id, _ := info.ID()
	if filters, _ := listFilters(f.settings.Link, ebpf.AttachTCXIngress); slices.Contains(programsOf(filters), id) {
		return false, nil
	}
	if err := addClsact(f.settings.Link); err != nil {
		return false, err
	}
	attrs := netlink.FilterAttrs{
		LinkIndex: int(f.settings.Link), Parent: netlink.HANDLE_MIN_INGRESS, Protocol: unix.ETH_P_ALL, Priority: 3, Handle: TunnelPort,
	}
	err = netlink.FilterReplace(&netlink.BpfFilter{FilterAttrs: attrs, Name: "relay-front-backstop", Fd: program.FD(), DirectAction: true})
	return err == nil, err
}
