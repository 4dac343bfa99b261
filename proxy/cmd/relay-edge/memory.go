package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	trimInterval = 2 * time.Second
	// After a trim comes a rest that is this many times as long, which bounds their share of a core.
	trimRest = 50
	// leastGarbage is what makes a trim worth while, if it is also a quarter of what is in use.
	leastGarbage = 4 << 20
)

// trimMemory gives garbage back to the system while the collector has little to do. Go lets the heap
// double before it collects, and passing bytes allocates nothing. So what a crowd's handshakes left would stay for good.
func trimMemory(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/cycles/automatic:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var lastCycles, trimmedAt uint64
	for pause := trimInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		metrics.Read(samples)
		cycles, allocated, live := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		began := time.Now()
		if cycles == lastCycles && allocated-trimmedAt > max(leastGarbage, live/4) {
			debug.FreeOSMemory()
			trimmedAt = allocated
		}
		lastCycles, pause = cycles, max(trimInterval, trimRest*time.Since(began))
	}
}
