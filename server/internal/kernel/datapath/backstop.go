package datapath

import (
	"errors"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

const backstopName = "relay-front-backstop"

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
	if err := removeBackstops(f.settings.Link); err != nil {
		return false, err
	}
	if err := addClsact(f.settings.Link); err != nil {
		return false, err
	}
	attrs := netlink.FilterAttrs{
		LinkIndex: int(f.settings.Link), Parent: netlink.HANDLE_MIN_INGRESS, Protocol: unix.ETH_P_ALL, Priority: 3, Handle: TunnelPort,
	}
	err = netlink.FilterReplace(&netlink.BpfFilter{FilterAttrs: attrs, Name: backstopName, Fd: program.FD(), DirectAction: true})
	return err == nil, err
}

// removeBackstops is for a front whose link has changed. The old one may now lie beneath it, and would drop every client.
func removeBackstops(except uint32) error {
	links, err := nic.Whole(netlink.LinkList)
	for _, link := range links {
		if device := uint32(link.Attrs().Index); device != except {
			err = errors.Join(err, removeFilter(device, ebpf.AttachTCXIngress, backstopName))
		}
	}
	return err
}
