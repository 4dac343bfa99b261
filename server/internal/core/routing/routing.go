// Package routing decides what a front announces to the network. It has no I/O and no clock.
//
//	            loaded                 does worse than its peers
//	Withdrawn ─────────> Preferred <───────────────────────────> Standby
//	    ^                    │ drain                                │ drain
//	    └──── Leaving <──────┴──────────────────────────────────────┘
//	   quiet
//
// Only an operator withdraws a front. Trouble lowers its preference, and only
// beside peers that do better, so a fault that all of them share moves no traffic.
package routing

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Quiet is how long a front must get no packet for a VIP to know that the routers have gone elsewhere.
// Clients may be silent for longer, so one that is leaving sends such packets itself.
const Quiet = 500 * time.Millisecond

// A State is all that the next announcement depends on.
type State struct {
	Announced Announcement
	Mode      fleet.Mode    // as of the revision that its table has reached; empty until it has reached one
	Loaded    bool          // its table has all that the store has, and the gates accept its tunnel
	Worse     bool          // see [Trouble]
	Needed    bool          // see [Needed]
	Idle      time.Duration // since its last client's packet, or the last change of Announced
}

// Next returns what the front should announce now.
func (s State) Next() Announcement {
	drained := s.Mode == fleet.Draining || s.Mode == fleet.Drained
	switch {
	case s.Announced == Withdrawn && (s.Mode != fleet.Serving || !s.Loaded):
		return Withdrawn
	case s.Announced == Leaving && s.Mode == "":
		return Leaving
	case s.Announced == Leaving && drained && s.Idle >= Quiet && !s.Needed:
		// Packets would still be coming if no router had a better route.
		return Withdrawn
	case drained:
		return Leaving
	case s.Worse:
		return Standby
	}
	return Preferred
}

// Abstains says whether the front must keep no lease alive, if it can tell. Once it has withdrawn, the store
// may have it as drained at any moment, and a death then no longer waits for it. It may never hear of that.
func (s State) Abstains() (abstains, known bool) {
	return s.Mode == fleet.Drained || s.Mode == fleet.Draining && s.Announced == Withdrawn, s.Mode != ""
}
