package failover

import (
	"slices"
	"time"
)

// Behind returns how far a front's time of day is behind the fleet's, given the lead of each agent that has answered.
// Its own clock breaks a tie. An error of under half a lease is harmless, and may only be a slow answer.
func Behind(leads []time.Duration) time.Duration {
	if len(leads)%2 == 0 {
		leads = append(slices.Clone(leads), 0)
	}
	if median := slices.Sorted(slices.Values(leads))[len(leads)/2]; median.Abs() > Lease/2 {
		return median
	}
	return 0
}
