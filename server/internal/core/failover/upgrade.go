package failover

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A gate that speaks only version 1 of the wire protocol has a longer proof for resets. It also runs
// a lease from when a packet arrives, which may be a whole lease late. Others wait for both until the fleet has none.
// It takes any front's word, so no death passes over a front.
// Its agent also chooses other successors, so until then no two inherit at once.

func mayHaveOldGates(m fleet.Members) bool { return m.Versions.Wire < 2 }

func leaseOver(m fleet.Members) time.Duration {
	if mayHaveOldGates(m) {
		return 6300 * time.Millisecond
	}
	return LeaseOver
}

func proofOver(m fleet.Members) time.Duration {
	if mayHaveOldGates(m) {
		return 3300 * time.Millisecond
	}
	return ProofOver
}
