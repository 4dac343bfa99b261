package routing

import (
	"net/netip"
	"strings"
	"testing"
)

func TestAFrontWithdrawsOnlyTheRoutesThatAreSeenToHaveAnother(t *testing.T) {
	a, b, static, own := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3"), netip.Addr{}
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	both, all := []netip.Addr{a, b}, []Way{{a, v4}, {a, v6}, {b, v4}, {b, v6}}
	for name, c := range map[string]struct {
		servers     []netip.Addr
		used, heard []Way
		doubt       string
	}{
		"each passes them all":           {nil, nil, all, ""},
		"they are route servers":         {both, nil, []Way{{own, v4}, {own, v6}}, ""},
		"they only look like those":      {nil, nil, []Way{{own, v4}, {own, v6}}, "10.0.0.1 passes no probe"},
		"a route server forwards":        {both, []Way{{b, v4}}, []Way{{own, v4}, {own, v6}}, "10.0.0.2 has sent it packets"},
		"nothing passes route servers":   {both, nil, nil, "192.0.2.1"},
		"one knows only this front":      {nil, nil, []Way{{a, v4}, {a, v6}}, "10.0.0.2 passes no probe"},
		"one lacks a route":              {nil, nil, []Way{{a, v4}, {a, v6}, {b, v4}}, "10.0.0.2 passes only some"},
		"an address's are dropped":       {nil, nil, []Way{{a, v4}, {b, v4}}, "2001:db8::1"},
		"all are dropped":                {nil, nil, nil, "192.0.2.1"},
		"one has a static route":         {nil, []Way{{static, v6}}, all, "10.0.0.3 has sent it packets for 2001:db8::1"},
		"and another for what it passes": {nil, []Way{{static, v6}}, append([]Way{{static, v6}}, all...), ""},
	} {
		s := Survey{Addrs: []netip.Addr{v4, v6}, Sessions: both, RouteServers: c.servers, Used: c.used, Heard: map[Way]bool{}}
		for _, way := range c.heard {
			s.Heard[way] = true
		}
		if got := s.Doubt(); !strings.Contains(got, c.doubt) || (got == "") != (c.doubt == "") {
			t.Errorf("%s: %q", name, got)
		}
	}
}
