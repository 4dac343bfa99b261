package setup

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// No agent runs, and the kernel need have no legacy table.
func TestAReloadOfSetupsFirewallLeavesTheVIPsUntracked(t *testing.T) {
	self, vips := netip.MustParseAddr("10.0.0.1"), []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}
	fleet := Fleet{Hosts: map[string]netip.Addr{"a": self}, Network: Network{Addr: self, VIPs: vips}}
	const own = `flush ruleset
table inet filter {
	chain input { type filter hook input priority 0; ct state != untracked counter; }
	chain output { type filter hook output priority 0; ct state != untracked counter; }
}
`
	ns := netnstest.New(t)
	ns.IP("addr add 192.0.2.1 dev lo")
	ns.AddAddr("lo", "2001:db8::1")
	ns.Run("nft", own+fleet.Firewall())
	ns.Run("nft", fleet.Firewall()) // as a second setup does
	for _, vip := range vips {
		_ = ns.Enter(func() error { _, err := net.Dial("tcp", netip.AddrPortFrom(vip, 7000).String()); return err }) // it is refused
	}
	if rules := ns.Run("nft", "list ruleset"); strings.Count(rules, "counter packets 0 ") != 2 || strings.Count(rules, "notrack") != 6 {
		t.Errorf("some packets were tracked:\n%s", rules)
	}
}
