package node

import (
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestANetworkWhoseLegsWouldBypassTheGateIsRefused(t *testing.T) {
	for route, want := range map[string]string{
		"10.244.2.0/24 via 10.0.0.2":                              "",
		"10.245.0.0/16 dev overlay":                               "",
		"10.244.2.0/24 via 10.244.2.0 dev overlay onlink":         "10.244.2.0/24 leads by overlay (vxlan)",
		"10.240.0.0/12 dev overlay":                               "10.240.0.0/12 leads by overlay (vxlan)",
		"10.244.2.0/24 via 10.244.1.9":                            "leads by cni0 (bridge)",
		"10.244.2.0/24 nexthop via 10.0.0.2 nexthop via 10.1.0.2": "leads by eth1 (veth)",
	} {
		t.Run(route, func(t *testing.T) {
			ns, router := netnstest.New(t), netnstest.New(t)
			netnstest.Veth(ns, "eth0", router, "to0")
			netnstest.Veth(ns, "eth1", router, "to1")
			ns.IP("addr add 10.0.0.1/24 dev eth0", "addr add 10.1.0.1/24 dev eth1", "route add default via 10.0.0.254",
				"link add name cni0 up type bridge", "addr add 10.244.1.1/24 dev cni0", "link add name overlay up type vxlan id 1 dstport 8472", "route add "+route)
			err := ns.Enter(func() error {
				link, err := linkOf(netip.MustParseAddr("10.0.0.1"))
				if err != nil {
					return err
				}
				return checkRoutes(link, []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")})
			})
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, and not %q", err, want)
			}
		})
	}
}

func TestTheSysctlsAreThePackages(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/sysctl/gateway.conf")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " = ")
		if name, is := strings.CutPrefix(strings.TrimPrefix(name, "-"), "net."); is && strconv.Itoa(leastSysctls[strings.ReplaceAll(name, ".", "/")]) != value {
			t.Errorf("a node is not given %s", line)
		}
	}
}
