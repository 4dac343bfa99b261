package agent

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

type switchedLease struct {
	host.Lease
	left atomic.Int64
}

func (l *switchedLease) LeaseLeft() time.Duration { return time.Duration(l.left.Load()) }

func TestALapseLastsUntilClientsHaveTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lease switchedLease
		var l lapses
		go l.follow(t.Context(), &lease)
		time.Sleep(time.Millisecond) // so that no step falls on a look
		const never = -1
		for i, step := range []struct{ lease, lasts, since time.Duration }{
			{0, time.Minute, never},
			{time.Second, time.Minute, never},
			{0, 20 * time.Second, 0},
			{time.Second, 22 * time.Second, 0},
			{time.Second, time.Minute, 59 * time.Second},
			{0, time.Hour, 0},
			{time.Second, 3 * time.Minute, 59 * time.Second},
		} {
			lease.left.Store(int64(step.lease))
			time.Sleep(step.lasts)
			got := time.Duration(never)
			if since := l.since(); since != nil {
				got = time.Duration(*since).Truncate(time.Second)
			}
			if got != step.since {
				t.Errorf("after step %d it says %v, not %v", i, got, step.since)
			}
		}
	})
}
