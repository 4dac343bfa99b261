package main

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// An agent is quiet if it allocates less than quietBytes in quietFor. Its chores take a fifth of that.
	quietFor   = 5 * time.Second
	quietBytes = 8 << 20
	// worthFreeing is the least growth for which a quiet agent collects.
	worthFreeing = 4 << 20

	growth   = 50 // percent
	roomKept = time.Minute
)

// spaceCollections lets the heap grow by a half and 32 MB between collections,
// for as long as the ballast lives. A collection lengthens every freeze that it
// meets, and no percentage alone suits both an empty gateway and a full one.
// The ballast is never touched, so it takes no memory.
func spaceCollections() (ballast []byte) {
	keepRoom(&heapRoom{})
	return make([]byte, 64<<20)
}

// A heapRoom keeps the heap's bound from falling with the ledger. Collections would otherwise
// come ever more often as a drain empties it, and do three times the work.
type heapRoom struct {
	most    uint64 // that has been live, in the last roomKept
	at      time.Time
	percent int
}

// note takes what a collection has left, and returns by how much the heap may grow.
func (r *heapRoom) note(now time.Time, live uint64) (percent int) {
	if live >= r.most || now.Sub(r.at) > roomKept {
		r.most, r.at = live, now
	}
	return max(int(r.most*(100+growth)/max(live, 1))/10*10-100, growth)
}

// keepRoom runs again after each collection.
func keepRoom(r *heapRoom) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	if percent := r.note(time.Now(), live[0].Value.Uint64()); percent != r.percent { // to set it stops the world
		r.percent = percent
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), keepRoom, r)
}

// freeWhenQuiet gives that room back while there is no freeze to lengthen.
func freeWhenQuiet(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	var atLastLook, atLastFreeing uint64
	for tick := time.Tick(quietFor); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		metrics.Read(samples)
		allocated, toScan := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if allocated-atLastLook < quietBytes && allocated-atLastFreeing > max(worthFreeing, toScan/4) {
			debug.FreeOSMemory()
			atLastFreeing = allocated
		}
		atLastLook = allocated
	}
}
