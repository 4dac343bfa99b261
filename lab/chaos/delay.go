package chaos

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab/lateness"
)

// noticeable is half of the delay that a gate takes for a leap of its clock.
const noticeable = 100 * time.Millisecond

// A period is the time between two others, since the epoch.
type period struct{ from, to time.Duration }

func (p period) overlaps(from, to time.Duration) bool { return p.from <= to && p.to >= from }

// watchCores records when the machine ran late. The judge allows for that much and no more.
func (r *run) watchCores(ctx context.Context) {
	lateness.Watch(ctx, func(due, now time.Time) {
		if now.Sub(due) >= noticeable {
			r.note(func() { r.delays = append(r.delays, period{sinceEpoch(due), sinceEpoch(now)}) })
		}
	})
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
