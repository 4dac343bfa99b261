package chaos

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A busy machine holds Relay up just as a bug would. So a thread on each core does nothing but
// sleep and see how late it wakes, and the judge allows for that much and no more.

const (
	nap = 50 * time.Millisecond
	// noticeable is half of the delay that a gate takes for a leap of its clock.
	noticeable = 100 * time.Millisecond
)

// A period is the time between two others, since the epoch.
type period struct{ from, to time.Duration }

func (p period) overlaps(from, to time.Duration) bool { return p.from <= to && p.to >= from }

func (r *run) watchCores(ctx context.Context) {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cores) // with no core to watch, nothing is allowed for
	var watching sync.WaitGroup
	for core, left := 0, cores.Count(); left > 0; core++ {
		if cores.IsSet(core) {
			left--
			watching.Go(func() { r.watchCore(ctx, core) })
		}
	}
	watching.Wait()
}

func (r *run) watchCore(ctx context.Context, core int) {
	runtime.LockOSThread() // for good, so that the thread ends with the goroutine
	var only unix.CPUSet
	only.Set(core)
	_ = unix.SchedSetaffinity(0, &only)
	for last := time.Now(); ctx.Err() == nil; {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(nap)}, nil)
		now := time.Now()
		if due := last.Add(nap); now.Sub(due) >= noticeable {
			r.note(func() { r.delays = append(r.delays, period{sinceEpoch(due), sinceEpoch(now)}) })
		}
		last = now
	}
}

// machineDelay returns for how much of a time some core was late.
func (l log) machineDelay(from, to time.Duration) (sum time.Duration) {
	within := slices.DeleteFunc(slices.Clone(l.delays), func(p period) bool { return !p.overlaps(from, to) })
	slices.SortFunc(within, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	for _, p := range within {
		if end := min(p.to, to); end > from {
			sum += end - max(p.from, from)
			from = end
		}
	}
	return sum
}

// wasSlow reports whether the machine had just been late, so that an agent may have missed its reading of the store.
func (l log) wasSlow(when time.Duration) bool {
	return l.machineDelay(when-reconnecting, when+inTransit) > 0
}
