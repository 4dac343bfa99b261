//go:build linux

package poll

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

const (
	// timerSlack is mostly for the runtime's monitor thread, which sleeps for 20 µs at a time.
	timerSlack = 2 * time.Millisecond

	// A thread is added once those in use are this full, and taken
	// away once one fewer would have been only that full for a while.
	fullShare, spareShare = 0.75, 0.65
	spareFor              = 200 * time.Millisecond

	// The load is looked at less often while it is under restingCores.
	busyInterval, restingInterval = 10 * time.Millisecond, 100 * time.Millisecond
	restingCores                  = 0.1
)

// SaveWakeups is what relay.SaveWakeups does.
func SaveWakeups(ctx context.Context) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	most := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(most)
	threads := threadCount{now: most, most: most}
	used, at := cpuTime(), time.Now()
	for interval := busyInterval; ctx.Err() == nil; {
		time.Sleep(interval)
		lastUsed, lastAt := used, at
		used, at = cpuTime(), time.Now()
		cores := float64(used-lastUsed) / float64(at.Sub(lastAt))
		if at.Sub(lastAt) > interval+2*timerSlack {
			cores *= 2 // it has had to wait for a processor, so it wants more than it got
		}
		if was := threads.now; threads.fit(cores, at.Sub(lastAt)) != was {
			runtime.GOMAXPROCS(threads.now)
		}
		if interval = busyInterval; cores < restingCores {
			interval = restingInterval
		}
	}
}

type threadCount struct {
	now, most int
	spare     time.Duration // how long one has not been needed
}

// fit takes the cores that were in use for the last while, and returns the new count.
func (t *threadCount) fit(cores float64, while time.Duration) int {
	switch {
	case cores > fullShare*float64(t.now):
		t.now, t.spare = min(t.now+1, t.most), 0
	case t.now == 1 || cores > spareShare*float64(t.now-1):
		t.spare = 0
	case t.spare+while > spareFor:
		t.now, t.spare = t.now-1, 0
	default:
		t.spare += while
	}
	return t.now
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
