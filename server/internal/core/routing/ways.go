package routing

import (
	"fmt"
	"net/netip"
	"slices"
)

// A Way is how a probe for an address leaves a front: by one of its BGP routers or, if that is zero, by its own routes.
type Way struct{ Router, To netip.Addr }

// A Survey is what a leaving front knows of the routes that it is about to withdraw.
type Survey struct {
	Routers []netip.Addr // with which it has a session
	Addrs   []netip.Addr // one for each route
	Shared  []netip.Addr // the routers of the fronts that stay
	Sent    map[Way]bool // its probes, and whether one of those fronts has had each
	Patient bool         // every other front has listened, several times
}

// Proven reports whether every probe has been heard, so that no further answer could raise a doubt.
func (s Survey) Proven() bool {
	sent, heard := s.count(func(Way) bool { return true })
	return heard == sent && s.Doubt() == ""
}

// Doubt names a route that may be the only one, or returns "". Silence proves nothing, so each address needs a probe that
// has reached another front, and so does each router. One that passes none, as a route server does, needs a session with another.
// In a network that passes no probe at all, that leaves the sessions, and the clients' own packets: see [Needed].
func (s Survey) Doubt() string {
	if len(s.Routers) == 0 {
		return ""
	}
	_, passed := s.count(func(Way) bool { return true })
	for _, addr := range s.Addrs {
		if sent, heard := s.count(func(w Way) bool { return w.To == addr }); sent > 0 && heard == 0 && (passed > 0 || !s.Patient) {
			return fmt.Sprintf("none of its probes for %v reaches another front; check that the routers have another route there, and let a front send UDP to its port 9", addr)
		}
	}
	for _, router := range s.Routers {
		sent, heard := s.count(func(w Way) bool { return w.Router == router })
		if heard == 0 && !slices.Contains(s.Shared, router) {
			return fmt.Sprintf("the router %v has no session with another front, and passes no probe to one; give it another route to the VIPs", router)
		} else if heard > 0 && heard < sent {
			return fmt.Sprintf("the router %v passes only some of its probes to another front; check that it has another route to every VIP and egress address", router)
		}
	}
	return ""
}

func (s Survey) count(match func(Way) bool) (sent, heard int) {
	for way, was := range s.Sent {
		if match(way) {
			if sent++; was {
				heard++
			}
		}
	}
	return sent, heard
}
