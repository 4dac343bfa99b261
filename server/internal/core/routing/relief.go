package routing

import (
	"fmt"
	"slices"
	"time"
)

// A Relief is what another front says of itself to one that is leaving.
type Relief struct {
	Announced Announcement
	Idle      time.Duration
	Master    bool
	Holds     []string // the addresses that keepalived has given it
}

// Needed says why a leaving front that has had no packet for so long must stay all the same, or returns "". Its own probes may
// just have been dropped, so some other front must have had a packet since. held is what keepalived had given it.
// peers are those that have answered. One that has not may be getting everything, or nothing.
func Needed(idle time.Duration, held []string, peers []Relief) string {
	if len(peers) == 0 {
		return "no other front's daemon answers it, so none is known to get them; check that it can reach one"
	}
	for _, addr := range held {
		if !slices.ContainsFunc(peers, func(p Relief) bool { return slices.Contains(p.Holds, addr) }) {
			return fmt.Sprintf("no other front has taken %s; check that keepalived runs there, with the same addresses", addr)
		}
	}
	if !slices.ContainsFunc(peers, func(p Relief) bool { return p.Announced > Leaving && (p.Master || p.Idle < idle) }) {
		return "no other front says that it does; check that their daemons run and the routers have their routes, and let a front send to the VIPs"
	}
	return ""
}
