package datapath

// Before Linux 6.6 there is no tcx, and programs attach as filters of a clsact
// qdisc. A filter needs no pin, and runs until it or its device is deleted.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// notBPF stands for a filter of another kind in a list of programs.
const notBPF = ebpf.ProgramID(math.MaxUint32)

// attachFilter swaps the program of the filter that has this name, if that is in
// the right place. Otherwise a new filter goes up before the old one comes down.
func (n *node) attachFilter(name string, program *ebpf.Program, device uint32, hook ebpf.AttachType) error {
	if err := addClsact(device); err != nil {
		return err
	}
	filters, err := listFilters(device, hook)
	if err != nil {
		return err
	}
	fresh := &netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: int(device), Parent: filterParent(hook), Protocol: unix.ETH_P_ALL},
		Name:        "relay-" + n.role() + "-" + name, Fd: program.FD(), DirectAction: true,
	}
	if err := n.place(fresh, filters); err != nil {
		return err
	}
	if err := netlink.FilterReplace(fresh); errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("another kind of tc filter may have priority %d: give it 3 or more: %w", fresh.Priority, err)
	} else if err != nil {
		return err
	}
	return n.removeOldFilters(name, fresh.Name, program, hook)
}

// place chooses a filter's priority, and the handle of the one that it replaces.
// Lower priorities run first, and within one the newest filter does.
func (n *node) place(fresh *netlink.BpfFilter, filters []netlink.Filter) error {
	attached := programsOf(filters)
	leader, err := n.leader(attached)
	if err != nil {
		return err
	}
	if fresh.Priority = 1; leader != 0 {
		fresh.Priority = 2
	}
	for i, f := range filters {
		if old, ok := f.(*netlink.BpfFilter); ok && old.Name == fresh.Name {
			if inPlace, err := n.isInPlace(attached[i], attached); inPlace || err != nil {
				fresh.Priority, fresh.Handle = old.Priority, old.Handle
				return err
			}
		}
	}
	if leader != 0 && slices.ContainsFunc(filters, func(f netlink.Filter) bool {
		return f.Attrs().Priority == 1 && programOf(f) != leader
	}) {
		return errors.New("another tc filter has priority 1, and would run before the gate: give it 3 or more")
	}
	return nil
}

// removeOldFilters looks wherever a label says that this program has been.
func (n *node) removeOldFilters(name, filterName string, current *ebpf.Program, hook ebpf.AttachType) error {
	info, err := current.Info()
	if err != nil {
		return err
	}
	keep, _ := info.ID()
	labels, err := readLabels()
	for _, l := range labels {
		if l.role != n.role() || l.name != name {
			continue
		}
		filters, listErr := listFilters(uint32(l.device.Attrs().Index), hook)
		err = errors.Join(err, listErr)
		for _, f := range filters {
			if old, ok := f.(*netlink.BpfFilter); ok && old.Name == filterName && programOf(old) != keep {
				err = errors.Join(err, netlink.FilterDel(old))
			}
		}
	}
	return err
}

// keepFilter is for a link of Relay's own. It replaces an earlier daemon's filter, and reports whether it had to.
func keepFilter(device uint32, hook ebpf.AttachType, name string, program *ebpf.Program) (changed bool, _ error) {
	info, err := program.Info()
	if err != nil {
		return false, err
	}
	id, _ := info.ID()
	if filters, _ := listFilters(device, hook); slices.Contains(programsOf(filters), id) {
		return false, nil
	}
	if err := addClsact(device); err != nil {
		return false, err
	}
	attrs := netlink.FilterAttrs{LinkIndex: int(device), Parent: filterParent(hook), Protocol: unix.ETH_P_ALL, Priority: 1, Handle: TunnelPort}
	err = netlink.FilterReplace(&netlink.BpfFilter{FilterAttrs: attrs, Name: name, Fd: program.FD(), DirectAction: true})
	return err == nil, err
}

// removeFilter does nothing if there is none of that name, or the link has gone.
func removeFilter(device uint32, hook ebpf.AttachType, name string) error {
	filters, _ := listFilters(device, hook)
	for _, f := range filters {
		if old, ok := f.(*netlink.BpfFilter); ok && old.Name == name {
			return netlink.FilterDel(old)
		}
	}
	return nil
}

func addClsact(device uint32) error {
	attrs := netlink.QdiscAttrs{LinkIndex: int(device), Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0)}
	err := netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: attrs})
	if errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("without tcx, the kernel needs CONFIG_NET_SCH_INGRESS and CONFIG_NET_CLS_BPF: %w", err)
	} else if !errors.Is(err, unix.EEXIST) {
		return err
	}
	return checkNoIngressQdisc(device)
}

// The older ingress qdisc has clsact's place, and would take the fence for an ingress filter.
func checkNoIngressQdisc(device uint32) error {
	qdiscs, err := nic.Whole(func() ([]netlink.Qdisc, error) { return netlink.QdiscList(deviceAt(device)) })
	if slices.ContainsFunc(qdiscs, func(q netlink.Qdisc) bool { return q.Type() == "ingress" }) {
		return errors.New("the link has an ingress qdisc: replace it with clsact, which takes the same filters")
	}
	return err
}

// listFilters returns a hook's filters, in the order in which they run.
func listFilters(device uint32, hook ebpf.AttachType) ([]netlink.Filter, error) {
	filters, err := netlink.FilterList(deviceAt(device), filterParent(hook))
	if err != nil {
		return nil, fmt.Errorf("list the filters of link %d: %w", device, err)
	}
	return filters, nil
}

func programsOf(filters []netlink.Filter) (ids []ebpf.ProgramID) {
	for _, f := range filters {
		ids = append(ids, programOf(f))
	}
	return ids
}

func programOf(f netlink.Filter) ebpf.ProgramID {
	if bpf, ok := f.(*netlink.BpfFilter); ok && bpf.Id != 0 {
		return ebpf.ProgramID(bpf.Id)
	}
	return notBPF
}

func filterParent(hook ebpf.AttachType) uint32 {
	if hook == ebpf.AttachTCXEgress {
		return netlink.HANDLE_MIN_EGRESS
	}
	return netlink.HANDLE_MIN_INGRESS
}

func deviceAt(index uint32) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: int(index)}}
}
