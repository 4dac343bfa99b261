package drain

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
)

// lateTimer is a context whose deadline has passed, and whose timer has yet to run.
type lateTimer struct{ context.Context }

func (lateTimer) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

type outOfTime struct{ Gateway }

func (outOfTime) Probe(context.Context, fleet.Gateway) (placement.Target, error) {
	return placement.Target{}, context.DeadlineExceeded
}

// Otherwise a drain takes its own deadline for a target's silence, and gives that as why it failed.
func TestAProbeThatTheDeadlineCutsShortEndsOnceTheDrainCanTell(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	op := &Operation{gateway: outOfTime{}}
	if _, err := op.probeOne(lateTimer{ctx}, fleet.Gateway{}); err == nil || ctx.Err() == nil {
		t.Errorf("it returned %v, while the drain's context had %v", err, ctx.Err())
	}
}
