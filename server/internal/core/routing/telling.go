package routing

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// recentFor outlasts the time that it takes to find that a front's daemon has stopped.
	recentFor = 8 * time.Second
	// inTurn is how many of the other buckets go with each telling.
	inTurn = 1 << 15
)

// A Telling chooses the claims that a front sends its wards. All of a large fleet's
// would take longer than a drain's notice, so those that have lately changed go every time.
type Telling struct {
	changes []change // oldest first
	next    steering.Bucket
}

type change struct {
	bucket steering.Bucket
	at     time.Time
}

// Changed notes that a bucket has a new claim.
func (t *Telling) Changed(now time.Time, b steering.Bucket) {
	t.forget(now)
	t.changes = append(t.changes, change{b, now})
}

func (t *Telling) forget(now time.Time) {
	for len(t.changes) > 0 && now.Sub(t.changes[0].at) > recentFor {
		t.changes = t.changes[1:]
	}
}

// Next returns which of so many buckets to tell of now.
func (t *Telling) Next(now time.Time, buckets uint32) (next []steering.Bucket) {
	t.forget(now)
	for _, c := range t.changes {
		next = append(next, c.bucket)
	}
	for range min(inTurn, buckets) {
		next, t.next = append(next, t.next), (t.next+1)%steering.Bucket(buckets)
	}
	return next
}
