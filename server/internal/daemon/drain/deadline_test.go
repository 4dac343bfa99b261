package drain

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// lateTimer is a context whose deadline has passed, and whose timer has yet to run.
type lateTimer struct{ context.Context }

func (lateTimer) Deadline() (time.Time, bool) { return time.Now().Add(-time.Millisecond), true }

type outOfTime struct{ unaccounted }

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

// A strandedGateway has a bucket, and one other gateway, which never answers.
type strandedGateway struct {
	*pinnedGateway
	other fleet.Gateway
}

func (strandedGateway) State() (s State)         { s.Buckets = 1; return s }
func (strandedGateway) Loads() []steering.Load   { return []steering.Load{{Conns: 1}} }
func (g strandedGateway) Known() []fleet.Gateway { return []fleet.Gateway{g.other} }

func (g strandedGateway) Others(context.Context) ([]fleet.Gateway, error) { return g.Known(), nil }

func (strandedGateway) Probe(context.Context, fleet.Gateway) (placement.Target, error) {
	return placement.Target{}, reason.NoStore.Because("it cannot reach the store")
}

func TestADeadlineIsSpentOnlyOnATargetThatMayComeBack(t *testing.T) {
	for other, waits := range map[fleet.Gateway]bool{
		{Mode: fleet.Serving, Life: fleet.Alive}:             true,
		{Mode: fleet.Serving, Life: fleet.Alive, Unheard: 1}: true,
		{Mode: fleet.Drained, Life: fleet.Alive, Unheard: 1}: false, // as when a fleet's last host shuts down
		{Mode: fleet.Serving, Life: fleet.Dead}:              false,
	} {
		synctest.Test(t, func(t *testing.T) {
			other.Incarnation = 7
			op, _ := New(t.Context(), strandedGateway{pinnedGateway: &pinnedGateway{}, other: other}, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: time.Minute, GoingDown: true})
			if err := op.Err(); err == nil || op.Progress().Elapsed >= time.Minute != waits {
				t.Errorf("beside %+v it ended after %v: %v", other, op.Progress().Elapsed, err)
			}
		})
	}
}

func TestARollsTargetsDoNotUseUpItsDeadline(t *testing.T) {
	for goingDown, want := range map[bool]int{false: 1, true: 0} { // an operator's --to stands
		op := &Operation{gateway: lonePeer{}, isDrain: true, deadline: time.Minute, to: []string{"gw3"}, foundNone: true}
		op.goingDown.Store(goingDown)
		others, _ := op.gateway.Others(t.Context())
		if candidates, _ := op.candidates(others); len(candidates) != want {
			t.Errorf("going down: %v; it would ask %v", goingDown, candidates)
		}
	}
}
