package nic

import (
	"net"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestAHostWithASecondRouterStillGivesUpOnTheFirst(t *testing.T) {
	ns := netnstest.New(t)
	ns.IP("link add eth0 type veth peer name eth1", "link set eth0 up", "link set eth1 up", "addr add 10.0.0.9/24 dev eth0", "addr add fd00::9/64 dev eth0",
		"route add default via 10.0.0.1", "route add default via fd00::1", "route add 10.1.0.0/24 via 10.0.0.3")
	expect := func(want string) {
		t.Helper()
		ns.Do(func() error {
			link, err := net.InterfaceByName("eth0")
			if err != nil {
				return err
			}
			return (&Neighbours{Link: link.Index}).Tend(false)
		})
		got := ns.Run("cat", "/proc/sys/net/ipv4/neigh/eth0/mcast_resolicit", "/proc/sys/net/ipv6/neigh/eth0/mcast_resolicit")
		if got = strings.Join(strings.Fields(got), " "); got != want {
			t.Errorf("it asks again %s times, want %s", got, want)
		}
	}
	expect("1000 1000")
	ns.IP("route add default via fd00::2 metric 2000")
	expect("1000 0")
	ns.IP("route replace default nexthop via 10.0.0.1 nexthop via 10.0.0.2")
	expect("0 0")
}
