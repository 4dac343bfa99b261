package routing

import (
	"maps"
	"slices"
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
	epochs  []steering.Epoch
	changed map[steering.Bucket]time.Time
	next    int
}

// Look notes which of so many buckets have changed since the last look.
func (t *Telling) Look(now time.Time, buckets uint32, epoch func(steering.Bucket) steering.Epoch) {
	if len(t.epochs) != int(buckets) {
		*t = Telling{epochs: make([]steering.Epoch, buckets), changed: map[steering.Bucket]time.Time{}}
	}
	for b := range steering.Bucket(buckets) {
		e := epoch(b)
		if e != t.epochs[b] && t.epochs[b] != 0 {
			t.changed[b] = now
		}
		t.epochs[b] = e
	}
	maps.DeleteFunc(t.changed, func(_ steering.Bucket, at time.Time) bool { return now.Sub(at) > recentFor })
}

// Next returns the buckets to tell of now.
func (t *Telling) Next() []steering.Bucket {
	buckets := slices.Collect(maps.Keys(t.changed))
	for range min(inTurn, len(t.epochs)) {
		buckets, t.next = append(buckets, steering.Bucket(t.next)), (t.next+1)%len(t.epochs)
	}
	return buckets
}
