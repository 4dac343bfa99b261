package datapath

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A lease is struct lease of bpf/lease.h, in memory shared with the gate.
type lease struct {
	until        atomic.Int64
	_            int64
	retired      atomic.Uint64
	resetsUntil  atomic.Int64
	reachedUntil atomic.Int64
	leapt        int64
	fronts       [16]uint32
}

func (g *Gate) openLease() error {
	shared, err := share[lease](&g.node, g.objects.Lease)
	if err == nil {
		g.lease = &shared[0]
	}
	return err
}

// Leased reports whether the gate has a lease. Without one it sends nothing but answers to SYNs.
func (g *Gate) Leased() bool {
	return readClock(unix.CLOCK_BOOTTIME) < g.lease.until.Load() && !g.Retired()
}

// AllowResets lets the gate reset unknown tuples until a time on CLOCK_MONOTONIC.
func (g *Gate) AllowResets(until time.Duration) {
	// In this order, a pause between the two makes it end sooner.
	sinceBoot := readClock(unix.CLOCK_BOOTTIME)
	g.lease.resetsUntil.Store(max(sinceBoot+int64(until)-readClock(unix.CLOCK_MONOTONIC), 0))
}

func readClock(clock int32) int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // it fails only for an unknown clock
	return now.Nano()
}

// Retire gives up this incarnation's lease for good.
func (g *Gate) Retire() { g.lease.retired.Store(g.Incarnation()) }

// Retired reports whether this process or an earlier one has called Retire.
func (g *Gate) Retired() bool { return g.lease.retired.Load() == g.Incarnation() }

// Clear removes every route and record.
func (g *Gate) Clear() error {
	for b := range g.buckets {
		g.buckets[b].Store(0)
	}
	flows, err := g.Flows()
	for f := range flows {
		err = errors.Join(err, g.DeleteFlow(f))
	}
	for slot := range steering.Slot(steering.Slots) {
		g.SetRecord(slot, steering.Record{})
	}
	return err
}

// Reincarnate pins a new incarnation, with no lease, for the next OpenGate to
// find. This gate must be retired, and stays so.
func (g *Gate) Reincarnate() error {
	g.lease.until.Store(0)
	g.lease.resetsUntil.Store(0)
	next := g.identity
	next.Incarnation = newIncarnation()
	return next.repin(g.dir)
}
