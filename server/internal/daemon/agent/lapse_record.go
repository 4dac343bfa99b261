package agent

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

const (
	lapseLook = 500 * time.Millisecond
	// leastAbsence between two looks counts as a lapse, since the whole host may have been frozen.
	leastAbsence = 3 * time.Second
	// A cut begins up to maxUnnoticed before the last look that finds a lease.
	maxUnnoticed = 2 * time.Second
	// maxBackoff is the longest that TCP waits between two tries.
	maxBackoff = 2 * time.Minute
)

// lapses remember when clients could last not be heard, so that a worker does not take them for idle.
// TCP doubles its waits, so a client may stay silent for as long again as the cut has lasted.
type lapses struct{ over atomic.Pointer[time.Time] }

// follow ignores the wait for the first lease, with which every gateway begins.
func (l *lapses) follow(ctx context.Context, lease host.Lease) {
	ticker := time.NewTicker(lapseLook)
	defer ticker.Stop()
	for held := (time.Time{}); ctx.Err() == nil; {
		now, holds := time.Now(), lease.LeaseLeft() > 0
		if gap := now.Sub(held); !held.IsZero() && (!holds || gap >= leastAbsence) {
			if over, last := now.Add(min(gap+maxUnnoticed, maxBackoff)), l.over.Load(); last == nil || over.After(*last) {
				l.over.Store(&over)
			}
		}
		if holds {
			held = now
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// since returns Checked's since_lapse.
func (l *lapses) since() *int64 {
	if over := l.over.Load(); over != nil {
		return new(int64(max(0, time.Since(*over))))
	}
	return nil
}
