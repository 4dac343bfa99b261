package announce_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestAClaimGivesTheRouterTheLinksAddressOfTheMoment(t *testing.T) {
	front, router := netnstest.New(t), netnstest.New(t)
	netnstest.Veth(front, "eth0", router, "eth0")
	vips := []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("fd00::1")}
	front.AddAddr("eth0", "192.0.2.1/24")
	front.AddAddr("eth0", "fd00::1/64")
	router.AddAddr("eth0", "192.0.2.254/24")
	router.AddAddr("eth0", "fd00::fe/64")
	for _, vip := range vips {
		router.IP(fmt.Sprintf("neigh replace %v lladdr 02:00:00:00:00:99 dev eth0 nud stale", vip))
	}
	for _, own := range []string{"02:00:00:00:00:01", "02:00:00:00:00:02"} {
		front.IP("link set eth0 address " + own)
		front.Do(func() error { return announce.Claim("eth0", vips) })
		for _, vip := range vips {
			for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
				if has := router.Run("ip", "neigh", "show", vip.String()); strings.Contains(has, own) {
					break
				} else if time.Now().After(giveUp) {
					t.Fatalf("the router has %q, and not %s", has, own)
				}
			}
		}
	}
}

func TestTheRouterIsThatOfTheLinksLongestRoute(t *testing.T) {
	front, others := netnstest.New(t), netnstest.New(t)
	netnstest.Veth(front, "eth0", others, "eth0")
	netnstest.Veth(front, "eth1", others, "eth1")
	front.AddAddr("eth0", "10.0.0.1/24")
	front.AddAddr("eth1", "10.0.1.1/24")
	front.IP("route add default via 10.0.0.2", "route add 192.0.2.0/24 via 10.0.0.3", "route add 192.0.2.1/32 via 10.0.1.2")
	front.Do(func() error {
		if router, _ := announce.Router("eth0", netip.MustParseAddr("192.0.2.1")); router.String() != "10.0.0.3" {
			return fmt.Errorf("the router is %v", router)
		}
		return nil
	})
}
