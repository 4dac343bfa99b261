//go:build linux

package poll

import (
	"testing"
	"time"
)

func TestThreadsFollowTheLoadUpAtOnceAndDownSlowly(t *testing.T) {
	threads := threadCount{now: 4, most: 4}
	for _, step := range []struct {
		demand float64
		lasts  time.Duration
		want   int
	}{
		{0.1, 150 * time.Millisecond, 4},
		{0.1, time.Second, 1},
		{0.7, time.Second, 1},
		{2, 20 * time.Millisecond, 3},
		{0.1, 150 * time.Millisecond, 3}, // a gap in a burst
		{2, time.Second, 3},
		{9, time.Second, 4},
		{0.7, time.Second, 2},
	} {
		for range step.lasts / busyInterval {
			threads.fit(min(step.demand, float64(threads.now)), busyInterval)
		}
		if threads.now != step.want {
			t.Fatalf("after %+v there are %d threads", step, threads.now)
		}
	}
}
