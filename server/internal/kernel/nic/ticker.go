package nic

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Dummy returns a link that leads nowhere, which it adds unless there is one of that name.
func Dummy(name string) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if !errors.As(err, new(netlink.LinkNotFoundError)) {
		return link, err
	}
	attrs := netlink.NewLinkAttrs()
	attrs.Name = name
	if err = netlink.LinkAdd(&netlink.Dummy{LinkAttrs: attrs}); errors.Is(err, unix.EOPNOTSUPP) {
		err = netlink.LinkAdd(&netlink.Bridge{LinkAttrs: attrs}) // with no ports, it does the same
	}
	if err != nil {
		return nil, fmt.Errorf("add the link %s: %w", name, err)
	}
	return netlink.LinkByName(name)
}

// Ticker has the kernel send a frame on a [Dummy] at each interval, with no process, for a billion intervals after the last call that changed anything.
// Those are ARP's probes of a neighbour that never answers, since eBPF's own timers can send nothing.
func Ticker(name string, interval time.Duration) (index uint32, changed bool, _ error) {
	link, err := Dummy(name)
	if err != nil {
		return 0, false, err
	}
	a := link.Attrs()
	neighbours, _ := netlink.NeighList(a.Index, unix.AF_INET)
	if a.RawFlags&unix.IFF_NOARP == 0 && slices.ContainsFunc(neighbours, func(n netlink.Neigh) bool { return n.State == netlink.NUD_PROBE }) {
		return uint32(a.Index), false, nil
	}
	nobody := &netlink.Neigh{LinkIndex: a.Index, State: netlink.NUD_PROBE, IP: net.IPv4(192, 0, 0, 8), HardwareAddr: net.HardwareAddr{2, 5: 0}} // RFC 7600
	err = errors.Join(netlink.LinkSetARPOn(link), netlink.LinkSetUp(link), probeEvery(a.Index, interval), netlink.NeighSet(nobody))
	return uint32(a.Index), err == nil, err
}

// probeEvery uses netlink, since a daemon's unit may not write to /proc/sys.
func probeEvery(index int, interval time.Duration) error {
	const tableName, parameters = 1, 6               // NDTA_ in linux/neighbour.h
	const link, retransmit, unicastProbes = 1, 5, 10 // NDTPA_
	request := nl.NewNetlinkRequest(unix.RTM_SETNEIGHTBL, unix.NLM_F_ACK)
	request.AddData(&nl.RtGenMsg{RtGenmsg: unix.RtGenmsg{Family: unix.AF_INET}})
	request.AddData(nl.NewRtAttr(tableName, nl.ZeroTerminated("arp_cache")))
	set := nl.NewRtAttr(parameters, nil)
	set.AddRtAttr(link, nl.Uint32Attr(uint32(index)))
	set.AddRtAttr(retransmit, nl.Uint64Attr(uint64(interval.Milliseconds())))
	set.AddRtAttr(unicastProbes, nl.Uint32Attr(1<<30))
	request.AddData(set)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
