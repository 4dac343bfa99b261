package repair

import (
	"time"

	"golang.org/x/sys/unix"
)

// probeMicroseconds reports whether the lowest bit of TCP_TIMESTAMP chooses the unit.
func probeMicroseconds() bool {
	s := newSocket(unix.AF_INET)
	defer unix.Close(s.fd)
	s.enterRepair()
	s.set(tcpTimestamp, 1)
	return s.info().Options&hasMicroseconds != 0
}

// withUnit gives a reading the lowest bit that tells its unit on this host. A
// kernel that has only milliseconds does not clear that bit by itself.
func (h *Host) withUnit(reading uint32) uint32 {
	if h.microseconds {
		return reading
	}
	return reading &^ 1
}

// tick is the unit of a timestamp clock, which the lowest bit of a reading tells.
func tick(clock uint32) time.Duration {
	if clock&1 == 1 {
		return time.Microsecond
	}
	return time.Millisecond
}

// latestStamp returns the highest timestamp that the peer may have seen. A paced socket stamps
// even a bare ACK with the time at which its next data may leave, which is ahead of its clock.
func (h *Host) latestStamp(s *socket, i *info, lastDeparture time.Time) uint32 {
	lead := time.Until(lastDeparture) // before the clock is read, so that a delay only adds
	reading := h.withUnit(s.get(tcpTimestamp))
	if lastDeparture.IsZero() {
		return reading + uint32(guessLead(i)/tick(reading))&^1
	}
	if lead <= 0 {
		return reading
	}
	return advance(reading, lead)
}

// guessLead is for a socket that nobody has measured, as just after an upgrade from
// a gate that did not. It falls short if the pacing rate has risen since the last burst.
func guessLead(i *info) time.Duration {
	if i.Pacing_rate == 0 {
		return 0
	}
	// The kernel's tcp_tso_autosize: a millisecond's worth, and more on a short path.
	burst := max(i.Pacing_rate>>10+uint64(64<<10)>>(i.Min_rtt>>9), 2*uint64(i.Snd_mss))
	// Twice that, for the rate may have been lower. Idle time is counted in jiffies.
	const jiffy = 10 * time.Millisecond
	share := time.Duration(2 * float64(min(burst, i.Bytes_sent)) / float64(i.Pacing_rate) * float64(time.Second))
	return max(min(share-max(millis(i.Last_data_sent)-jiffy, 0), maxRTT), 0)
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
		r.clock = advance(r.host.withUnit(r.snap.Clock), elapsed)
		r.set(tcpTimestamp, r.clock)
		if time.Since(dumped)-elapsed < time.Millisecond {
			return
		}
	}
}
