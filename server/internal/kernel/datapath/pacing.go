package datapath

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// LastDeparture returns the latest time, or a later one, with which a fenced flow has stamped a
// segment. It is zero if the gate has seen none that was ahead of its clock. See bpf/handoff/pacing.h.
func (g *Gate) LastDeparture(f steering.Flow) time.Time {
	hash, words := g.layout.Hash(f), uint64(len(g.departures))
	due := min(g.departures[hash>>28%words].Load(), g.departures[hash>>46%words].Load())
	if due == 0 {
		return time.Time{}
	}
	lead := time.Duration(due - readClock(unix.CLOCK_MONOTONIC))
	return time.Now().Add(lead)
}
