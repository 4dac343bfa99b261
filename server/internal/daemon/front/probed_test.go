package front

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestALeavingFrontProbesEveryRouteThatItAnnounces(t *testing.T) {
	layout := steering.Layout{
		VIPs:   []netip.Addr{netip.MustParseAddr("192.0.2.1")},
		Egress: []netip.Prefix{netip.MustParsePrefix("192.0.2.128/25"), netip.MustParsePrefix("2001:db8::8/128")},
	}
	for _, route := range layout.Prefixes() {
		if addrs := probed(layout); !slices.ContainsFunc(addrs, route.Contains) {
			t.Errorf("none of %v is in %v", addrs, route)
		}
	}
}
