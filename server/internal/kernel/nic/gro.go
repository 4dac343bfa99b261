package nic

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// HasGRO reports whether the device at index, or one beneath it, merges the packets that it receives.
func HasGRO(index int) (bool, error) {
	stack, err := beneath(index)
	for _, l := range stack {
		if on, err := ethtool(l.Attrs().Name, unix.ETHTOOL_GGRO, 0); err != nil {
			return false, fmt.Errorf("read the offloads of %s: %w", l.Attrs().Name, err)
		} else if on != 0 {
			return true, nil
		}
	}
	return false, err
}

// EnableGRO and DisableTSO make the two ends of a veth pair act as a card and its wire do.
func EnableGRO(name string) error {
	_, err := ethtool(name, unix.ETHTOOL_SGRO, 1)
	return err
}

func DisableTSO(name string) error {
	_, err := ethtool(name, unix.ETHTOOL_STSO, 0)
	return err
}

// GPEDevice returns the VXLAN-GPE device of that name, which it adds if it must, and leaves down.
// While that is up, the kernel merges the packets that come to its UDP port.
func GPEDevice(name string, port uint16) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if !errors.As(err, new(netlink.LinkNotFoundError)) {
		return link, err
	}
	request := nl.NewNetlinkRequest(unix.RTM_NEWLINK, unix.NLM_F_CREATE|unix.NLM_F_EXCL|unix.NLM_F_ACK) // package netlink has no GPE
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	request.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(name)))
	info := nl.NewRtAttr(unix.IFLA_LINKINFO, nil)
	info.AddRtAttr(unix.IFLA_INFO_KIND, nl.NonZeroTerminated("vxlan"))
	data := info.AddRtAttr(unix.IFLA_INFO_DATA, nil)
	data.AddRtAttr(unix.IFLA_VXLAN_GPE, nil)
	data.AddRtAttr(unix.IFLA_VXLAN_COLLECT_METADATA, nl.Uint8Attr(1))
	data.AddRtAttr(unix.IFLA_VXLAN_LEARNING, nl.Uint8Attr(0))
	data.AddRtAttr(unix.IFLA_VXLAN_PORT, nl.BEUint16Attr(port))
	request.AddData(info)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return nil, fmt.Errorf("add the link %s (it needs the module vxlan): %w", name, err)
	}
	return netlink.LinkByName(name)
}

// Cutter returns the ends of a veth pair, which it adds if it must, and leaves down.
// A batch that is sent on the first arrives at the second as single segments, with whole checksums.
func Cutter(name, peerName string) (link, peer netlink.Link, err error) {
	if link, err = netlink.LinkByName(name); errors.As(err, new(netlink.LinkNotFoundError)) {
		attrs := netlink.NewLinkAttrs()
		attrs.Name, attrs.MTU = name, 0xffff
		if err = netlink.LinkAdd(&netlink.Veth{LinkAttrs: attrs, PeerName: peerName, PeerTxQLen: -1}); err != nil {
			return nil, nil, fmt.Errorf("add the link %s (it needs the module veth): %w", name, err)
		}
		link, err = netlink.LinkByName(name)
	}
	if err != nil {
		return nil, nil, err
	}
	// Segmentation depends on that offload, and goes with it.
	if on, err := ethtool(name, unix.ETHTOOL_GTXCSUM, 0); err != nil || on != 0 {
		if _, err := ethtool(name, unix.ETHTOOL_STXCSUM, 0); err != nil {
			return nil, nil, fmt.Errorf("switch off the offloads of %s: %w", name, err)
		}
	}
	peer, err = netlink.LinkByName(peerName)
	return link, peer, err
}
