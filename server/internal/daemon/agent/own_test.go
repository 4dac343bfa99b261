package agent

import (
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"
)

func TestNobodyWaitsForTheKernelToListTheHostsAddresses(t *testing.T) {
	t.Parallel()
	first, second := netip.MustParseAddr("192.0.2.7"), netip.MustParseAddr("2001:db8::7")
	asked, answers := make(chan struct{}, 3), make(chan netip.Addr, 1)
	answers <- first
	own := newOwnAddrs(func() ([]netlink.Addr, error) {
		asked <- struct{}{}
		select {
		case addr := <-answers:
			return []netlink.Addr{{IPNet: &net.IPNet{IP: net.ParseIP(addr.String())}}}, nil
		case <-t.Context().Done():
			return nil, t.Context().Err()
		}
	})
	<-asked
	go own.follow(t.Context())
	for _, want := range []netip.Addr{first, second} {
		<-asked // and the kernel has not answered
		if own.has(first) != (want == first) || own.has(second) != (want == second) {
			t.Errorf("it has %v, not %v", *own.addrs.Load(), want)
		}
		if want == first {
			answers <- second
		}
	}
}
