package routing

import (
	"fmt"
	"net/netip"
	"slices"
)

// A Way is how a packet for an address comes from a router or, if that is zero, by way of the front's own routes.
type Way struct{ Router, To netip.Addr }

// A Survey is what a leaving front knows of the routes that it is about to withdraw.
type Survey struct {
	Addrs        []netip.Addr // one for each route
	Sessions     []netip.Addr // its BGP peers
	RouteServers []netip.Addr // those that, by the operator's word, forward nothing
	Used         []Way        // by which it has been handed packets
	Heard        map[Way]bool // by which a front that stays has since had a probe, or a client's packet
}

// Unproven returns the ways that may lead to this front alone.
func (s Survey) Unproven() (ways []Way) {
	for _, router := range s.Sessions {
		if slices.Contains(s.RouteServers, router) {
			router = netip.Addr{}
		}
		for _, addr := range s.Addrs {
			ways = append(ways, Way{router, addr})
		}
	}
	var unproven []Way
	for _, way := range append(ways, s.Used...) {
		if !s.Heard[way] && !slices.Contains(unproven, way) {
			unproven = append(unproven, way)
		}
	}
	return unproven
}

// Doubt names a route that may be the only one, or returns "". Silence proves nothing: every router
// that may send here must be seen to deliver to another front, for each address.
func (s Survey) Doubt() string {
	unproven := s.Unproven()
	if len(unproven) == 0 {
		return ""
	}
	way := unproven[0]
	switch {
	case !way.Router.IsValid() || !s.heard(func(w Way) bool { return w.To == way.To }):
		return fmt.Sprintf("none of its probes for %v reaches another front; check that the routers have another route there, and let a front send UDP to its port 9", way.To)
	case s.heard(func(w Way) bool { return w.Router == way.Router }):
		return fmt.Sprintf("the router %v passes only some of its probes to another front; check that it has another route to %v", way.Router, way.To)
	case slices.Contains(s.Used, way):
		return fmt.Sprintf("the router %v has sent it packets for %v, and passes no probe to another front; give it another route there, and let a front send UDP to its port 9", way.Router, way.To)
	}
	return fmt.Sprintf("the router %v passes no probe to another front, so it drops them, ignores that route or has no session with another front; "+
		"if it forwards no packets at all, name it in this front's --route-servers", way.Router)
}

func (s Survey) heard(match func(Way) bool) bool {
	for way, was := range s.Heard {
		if was && match(way) {
			return true
		}
	}
	return false
}
