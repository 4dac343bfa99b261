// Package tick times a daemon's periodic jobs, so that they wake it together.
// At rest, being woken costs a Go program several times as much as the job does.
package tick

import (
	"context"
	"math/rand/v2"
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

type leadKey struct{}

// Apart is for one of many daemons in a process. Its [Wait] and [WithinFor] keep their own time, as on a host of its own.
func Apart(ctx context.Context) context.Context {
	return context.WithValue(ctx, leadKey{}, rand.N(time.Hour))
}

func elapsedFor(ctx context.Context) time.Duration {
	lead, _ := ctx.Value(leadKey{}).(time.Duration)
	return elapsed() + lead
}

// WithinFor is [Within] for the daemon of ctx.
func WithinFor(ctx context.Context, period time.Duration) time.Duration {
	return period - elapsedFor(ctx)%period
}

// Wait waits for as long as [Until] says, and reports whether ctx is still alive.
func Wait(ctx context.Context, period time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(until(elapsedFor(ctx), period)):
	}
	return ctx.Err() == nil
}
