// Package lateness finds out when this machine ran late. A busy machine holds Relay up just as a bug would.
package lateness

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const nap = 50 * time.Millisecond

// Watch has a thread on each core do nothing but sleep, until ctx ends. Each calls woke whenever it wakes.
func Watch(ctx context.Context, woke func(due, now time.Time)) {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cores) // with no core to watch, nothing is reported
	var watching sync.WaitGroup
	for core, left := 0, cores.Count(); left > 0; core++ {
		if cores.IsSet(core) {
			left--
			watching.Go(func() { watchCore(ctx, core, woke) })
		}
	}
	watching.Wait()
}

func watchCore(ctx context.Context, core int, woke func(due, now time.Time)) {
	runtime.LockOSThread() // for good, so that the thread ends with the goroutine
	var only unix.CPUSet
	only.Set(core)
	_ = unix.SchedSetaffinity(0, &only)
	for last := time.Now(); ctx.Err() == nil; {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(nap)}, nil)
		now := time.Now()
		woke(last.Add(nap), now)
		last = now
	}
}
