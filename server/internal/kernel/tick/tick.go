// Package tick times a daemon's periodic jobs, so that they wake it together.
// At rest, being woken costs a Go program several times as much as the job does.
package tick

import (
	"context"
	"time"
)

// start differs from one host to the next, so a fleet does not ask its store all at once.
var start = time.Now()

// elapsed is zero by a test's clock, which is in the past. So a test's waits are whole periods.
func elapsed() time.Duration { return max(time.Since(start), 0) }

// Until returns the time to the next multiple of period that is at least half a period away.
func Until(period time.Duration) time.Duration { return until(elapsed(), period) }

func until(now, period time.Duration) time.Duration { return (now + period).Round(period) - now }

// Within returns the time to the very next multiple, for a job that may come early but not late.
func Within(period time.Duration) time.Duration { return period - elapsed()%period }

// Wait waits for as long as [Until] says, and reports whether ctx is still alive.
func Wait(ctx context.Context, period time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(Until(period)):
	}
	return ctx.Err() == nil
}
