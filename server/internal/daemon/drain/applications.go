package drain

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// stationaryGrace is how long a drain waits for one more to end of the connections that cannot move.
const stationaryGrace = 3 * time.Second

const (
	remedyForNotOptedIn = "wait for them to close, or change that server to answer ErrMoving, as the adoption guide shows"
	remedyForAbandoning = "fix that server to call Handoff; another try would ask it again, and may lose more"
)

func remedyFor(immovable reason.Reason) string {
	if immovable.Code == reason.NotOptedIn {
		return remedyForNotOptedIn
	}
	return remedyForAbandoning
}

// onlyStationary reports whether all that is left belongs to servers that have not opted in.
func (s State) onlyStationary() bool {
	for why := range s.Blockers {
		if why.Code != reason.NotOptedIn {
			return false
		}
	}
	return s.Buckets == 0 && s.Stragglers > 0
}

// checkAbandoned fails once the operation has cost a client its connection.
func (op *Operation) checkAbandoned(s State) error {
	if lost := s.Abandoned.Count - op.before.Abandoned.Count; lost > 0 {
		return fmt.Errorf("it was stopped after %d clients were cut off: %w; %s", lost, s.Abandoned.Latest, remedyForAbandoning)
	}
	return nil
}

// A trial keeps an operation from asking for many connections before one has moved, since the server
// may close all that it is asked for. Neither quick handoffs of empty buckets nor lateness says otherwise.
type trial struct {
	asking  int  // handoffs under way that have connections
	doubted bool // one has left them all behind
	passed  bool
	silent  int // connections whose workers have not answered
	waited  bool
}

func (t *trial) allows() bool {
	return t.passed || t.asking == 0 || t.asking < firstWindow && !t.doubted
}

func (t *trial) begin(b placement.Batch) { t.asking += min(b.Conns, 1) }

func (t *trial) end(b placement.Batch, d handoff.Decided) {
	t.asking, t.silent = t.asking-min(b.Conns, 1), t.silent+d.Silent
	t.doubted, t.passed = t.doubted || d.Stayed > 0, t.passed || d.Moved > 0
}

// silencePatience is how long a trial waits for a worker that has stalled. One that is paused must not keep its buckets for long.
const silencePatience = 3 * time.Second

// awaitAnswer waits, once, to see what a stalled server does with the connections that it has been asked for.
// Asking for more would only add to those that it may close when it wakes.
func (op *Operation) awaitAnswer(ctx context.Context) {
	t := &op.trial
	if t.passed || t.waited || t.silent < batch {
		return
	}
	t.waited = true
	for begun := time.Now(); ctx.Err() == nil && time.Since(begun) < silencePatience; sleep(ctx, 5*time.Millisecond) {
		if s := op.gateway.State(); s.Moved > op.before.Moved || s.Abandoned.Count > op.before.Abandoned.Count {
			return
		}
	}
}
