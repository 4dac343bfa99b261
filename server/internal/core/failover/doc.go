// Package failover decides what happens when a gateway cannot be heard, as state
// machines with no I/O and no clock. The daemons and the simulation run the same ones.
//
//	         no front hears it             grace period over,        every front has stopped
//	         for 3 s                       and few are unheard       renewing its lease
//	heard ─────────────────────> unheard ────────────────────> dying ──────────────────> dead
//	  ^                            │   └───────────────── 'relay dead' ──────────────────^
//	  └──────── returning <────────┘
//	  it has ceded        a front hears it
//	  what was taken
//
// Each front runs a [Detector], and any of them may store one of the [Verdicts].
// Each agent runs a [Member], which keeps its gateway's records in the store,
// inherits the buckets of others, and gives up those that others have inherited.
//
// Being unheard is reversible, and a wrong verdict costs nothing: a successor takes
// new connections, and passes everything else on. Only a death lets it send resets.
package failover

import "time"

const (
	// Round is how often a front sends each gate a heartbeat, and calls [Detector.Round].
	Round = 250 * time.Millisecond
	// UnheardAfter is how long a gate must miss them.
	UnheardAfter = 3 * time.Second
	// DefaultGrace is how long an unheard gateway then keeps its connections.
	DefaultGrace = time.Minute
	// LeastUnheard is how long the store must have it as unheard, however short the grace period.
	// In that time a successor takes over, and can say that it sees the gateway serving.
	LeastUnheard = ResetProof + 3*time.Second

	// Lease is how long a gate may send after it last heard from a front that vouches for it.
	Lease = 3 * time.Second
	// LeaseOver is by when it has surely stopped, after the front last vouched. That packet may have
	// waited for a paused machine until its lease was nearly over, and then given it another.
	LeaseOver = 2*Lease + slack
	// ResetProof is how long a gateway may reset unknown tuples, after it asked the store
	// whether it has a successor. So a successor waits that long before it takes over.
	ResetProof = 3 * time.Second
	// slack covers clocks that run at different rates, and packets that are on their way.
	slack = 300 * time.Millisecond
)
