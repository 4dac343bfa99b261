package repair

import "time"

// tick is the unit of a timestamp clock, which the lowest bit of a reading tells.
func tick(clock uint32) time.Duration {
	if clock&1 == 1 {
		return time.Microsecond
	}
	return time.Millisecond
}

// advance returns what a clock should be set to some time after a reading.
//
// If it stepped back, the peer would discard our segments (PAWS). If it left
// out the freeze, held ACKs would show a round trip that is far too short, and
// BBR would believe them. The unit's bit hides up to one tick, so add that,
// then round up to keep the unit.
func advance(reading uint32, elapsed time.Duration) uint32 {
	ticks := uint32(elapsed/tick(reading)) + 1
	return reading + ticks + ticks&1
}

// startClock continues the source's clock. Only elapsed time crosses between
// hosts, so their own clocks need not agree.
func (r *restorer) startClock(dumped time.Time) {
	// Losing the processor between reading the time and setting it would leave
	// the clock slow.
	for range 3 {
		elapsed := time.Since(dumped)
		r.clock = advance(r.snap.Clock, elapsed)
		r.set(tcpTimestamp, r.clock)
		if time.Since(dumped)-elapsed < time.Millisecond {
			return
		}
	}
}
