package datapath

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// LastDeparture returns the latest time, or a later one, with which a fenced flow has stamped a
// segment. It is zero if the gate has seen none that was ahead of its clock. See bpf/pacing.h.
func (g *Gate) LastDeparture(f steering.Flow) time.Time {
	due := g.departures[g.layout.Hash(f)>>32%uint64(len(g.departures))].Load()
	if due == 0 {
		return time.Time{}
	}
	lead := time.Duration(due - readClock(unix.CLOCK_MONOTONIC))
	return time.Now().Add(lead)
}
