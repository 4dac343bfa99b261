package main

import (
	"context"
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
)

// spaceCollections lets the heap grow by a half and 32 MB between collections,
// for as long as the ballast lives. A collection lengthens every freeze that it
// meets, and no percentage alone suits both an empty gateway and a full one.
// The ballast is never touched, so it takes no memory.
func spaceCollections() (ballast []byte) {
	debug.SetGCPercent(50)
	return make([]byte, 64<<20)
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
