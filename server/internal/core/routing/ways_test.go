package routing

import (
	"net/netip"
	"strings"
	"testing"
)

func TestAFrontWithdrawsOnlyTheRoutesThatAreSeenToHaveAnother(t *testing.T) {
	a, b, own := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.Addr{}
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	for name, c := range map[string]struct {
		shared []netip.Addr
		heard  []Way
		doubt  string
	}{
		"each has its own routers":  {nil, []Way{{a, v4}, {a, v6}, {b, v4}, {b, v6}}, ""},
		"they are route servers":    {[]netip.Addr{a, b}, []Way{{own, v4}, {own, v6}}, ""},
		"one knows only this front": {[]netip.Addr{a}, []Way{{a, v4}, {a, v6}}, "10.0.0.2 has no session"},
		"one lacks a route":         {[]netip.Addr{a, b}, []Way{{a, v4}, {a, v6}, {b, v4}}, "10.0.0.2 passes only some"},
		"an address's are dropped":  {[]netip.Addr{a, b}, []Way{{a, v4}, {b, v4}}, "2001:db8::1"},
		"all are dropped":           {[]netip.Addr{a, b}, nil, ""},
		"and one router is its own": {[]netip.Addr{a}, nil, "10.0.0.2 has no session"},
	} {
		s := Survey{Routers: []netip.Addr{a, b}, Addrs: []netip.Addr{v4, v6}, Shared: c.shared, Sent: map[Way]bool{}, Patient: true}
		for _, router := range []netip.Addr{a, b, own} {
			s.Sent[Way{router, v4}], s.Sent[Way{router, v6}] = false, false
		}
		for _, way := range c.heard {
			s.Sent[way] = true
		}
		if got := s.Doubt(); !strings.Contains(got, c.doubt) || (got == "") != (c.doubt == "") {
			t.Errorf("%s: %q", name, got)
		}
		if s.Proven() {
			t.Errorf("%s: it is proven, though a probe is unheard", name)
		}
		if s.Patient = false; c.heard == nil && !strings.Contains(s.Doubt(), "192.0.2.1") {
			t.Errorf("%s: a front that has not answered may have had them, yet: %q", name, s.Doubt())
		}
	}
}
