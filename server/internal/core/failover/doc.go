// Package failover decides what happens when a gateway cannot be heard, as state
// machines with no I/O and no clock. The daemons and the simulation run the same ones.
//
//	         no front hears it             its grace period          every front has stopped
//	         for 1 s                       is over                   renewing its lease
//	heard ─────────────────────> unheard ────────────────────> dying ──────────────────> dead
//	  ^                            │   └───────────────── 'relay dead' ──────────────────^
//	  └──────── returning <────────┘
//	  it has ceded        a front hears it
//	  what was taken
//
// Each front runs a [Detector], and any of them may store one of the [Verdicts].
// Every daemon runs a [Planner], and the first of those deals out the buckets of the failed.
// Each agent runs a [Member], which keeps its gateway's records in the store, takes
// the shares that it is dealt, and gives up the buckets that others have inherited.
//
// Being unheard is reversible, and a wrong verdict costs nothing: a successor takes
// new connections, and passes everything else on. Only a death lets it send resets.
package failover

import "time"

const (
	// Round is how often a front sends each gate a heartbeat, and calls [Detector.Round].
	Round = 250 * time.Millisecond
	// UnheardAfter is how long a gate must miss them.
	UnheardAfter = time.Second
	// DefaultGrace is how long a gateway keeps its connections after the last sign of it.
	DefaultGrace = time.Minute
	// LeastGrace is the shortest that is worth choosing: a death takes that long anyway.
	LeastGrace = 5 * time.Second
	// LateAnswer is how long after a cut a gateway may still be silent. Heartbeats wait for ARP, which asks
	// once a second, and which the next of them starts again if it has given up.
	LateAnswer = time.Second + Round
	// LeastSeen is how long a successor has to see the gateway serving, however short the grace period or late the store.
	LeastSeen = 2500 * time.Millisecond
	// takeover is how much of that it may spend on taking over. If it is later still, the death waits for it.
	takeover = 500 * time.Millisecond
	// latestSuccessor is how long after the mark that wait ends. No agent may be fit to take over.
	latestSuccessor = 10 * time.Second
	// leastHearsay is how long hearsay counts, however short the grace period. A tally needs that to become a proof.
	leastHearsay = 10 * time.Second

	// Lease is how long a gate may send after a front has vouched for it.
	Lease = 2 * time.Second
	// LeaseOver is by when it has surely stopped.
	LeaseOver = Lease + slack
	// ResetProof is how long a gateway may reset unknown tuples, after it asked the store whether it has a successor.
	ResetProof = 1200 * time.Millisecond
	// ProofOver is by when it has surely stopped. A successor waits that long before it takes over.
	ProofOver = ResetProof + slack
	// slack covers clocks that run at different rates, and packets that are on their way.
	slack = 250 * time.Millisecond
)
