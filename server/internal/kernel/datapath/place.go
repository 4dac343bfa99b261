package datapath

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// ErrWrongSetting marks a refusal that trying again will not mend.
var ErrWrongSetting = errors.New("wrong setting")

// checkPlace keeps a wrong setting from replacing programs that are serving. With
// none running there is nothing to lose, and the address may be yet to come.
func (n *node) checkPlace(c Config) error {
	labels, err := readLabels()
	if err != nil {
		return err
	}
	for _, l := range labels {
		if l.role != n.role() || l.name != "ingress" {
			continue
		}
		if attached, err := l.neighbours(); err != nil {
			return err
		} else if attached == nil {
			continue
		}
		running := l.device.Attrs()
		links, err := linksWith(c.Addr)
		switch {
		case err != nil:
			return err
		case slices.Contains(c.Layout.VIPs, c.Addr):
			return fmt.Errorf("%w: %v is a VIP, so the %s on %s is left as it is: correct addr", ErrWrongSetting, c.Addr, l.role, running.Name)
		case len(links) == 0: // it may only be missing for now
			return fmt.Errorf("%v is not this host's own address, so the %s on %s is left as it is: correct addr", c.Addr, l.role, running.Name)
		case running.Index != int(n.settings.Link) && !slices.Contains(links, int(n.settings.Link)):
			return fmt.Errorf("%w: %s does not have the address %v, so the %s on %s is left as it is: correct link", ErrWrongSetting, c.Link, c.Addr, l.role, running.Name)
		}
	}
	return nil
}

func linksWith(addr netip.Addr) (indexes []int, _ error) {
	all, err := nic.Whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_V4) })
	if err != nil {
		return nil, fmt.Errorf("list addresses: %w", err)
	}
	for _, a := range all {
		if a.IP.Equal(net.IP(addr.AsSlice())) {
			indexes = append(indexes, a.LinkIndex)
		}
	}
	return indexes, nil
}
