package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// longestRetry is short beside an election, since a drain with a deadline may be waiting.
const retryAfter, longestRetry = 100 * time.Millisecond, 500 * time.Millisecond

// Retry calls try until it succeeds or ctx ends, and then returns its last error.
// While the store does not answer it tries less often, and not in step with other daemons.
func Retry(ctx context.Context, try func() error) error {
	for most := retryAfter; ; {
		err, pause := try(), retryAfter
		if errors.Is(err, ErrUnreachable) {
			pause, most = most/2+rand.N(most/2), min(2*most, longestRetry)
		}
		if err == nil || !sleep(ctx, pause) {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) (whole bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
