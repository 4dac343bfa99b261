package drain

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A slowTarget is a gateway whose only target does one thing at a time, even for a handoff that has been aborted.
type slowTarget struct {
	lonePeer
	each time.Duration // for a handoff
	down bool

	mu     sync.Mutex
	idleAt time.Time
	loads  []steering.Load
	aborts int
}

func (g *slowTarget) Known() []fleet.Gateway {
	all := g.lonePeer.Known()
	if g.down {
		all[0].Life = fleet.Dead
	}
	return all
}

func (g *slowTarget) State() (s State) {
	s.Buckets, s.Stored, s.Planned = len(g.Loads()), true, true
	return s
}

func (g *slowTarget) Loads() []steering.Load {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.loads)
}

func (*slowTarget) Intend(handoff.Intend) {}

// do reports whether the target got so much more work done in time.
func (g *slowTarget) do(work, patience time.Duration) bool {
	g.mu.Lock()
	wait := max(time.Until(g.idleAt), 0) + work
	g.idleAt = time.Now().Add(wait)
	g.mu.Unlock()
	time.Sleep(min(wait, patience))
	return wait <= patience
}

func (g *slowTarget) Probe(_ context.Context, other fleet.Gateway) (placement.Target, error) {
	if !g.do(0, 2*time.Second) {
		return placement.Target{}, reason.Unreachable.Because("it is unreachable")
	}
	return placement.Target{Peer: other.Peer}, nil
}

func (g *slowTarget) Handoff(buckets []steering.Bucket, patience int) handoff.Decided {
	inTime := g.do(g.each, 100*time.Millisecond<<patience)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !inTime {
		g.aborts++
		return handoff.Decided{Outcome: handoff.Aborted, Reason: reason.Timeout.Because("the target did not vote in time")}
	}
	g.loads = slices.DeleteFunc(g.loads, func(l steering.Load) bool { return slices.Contains(buckets, l.Bucket) })
	return handoff.Decided{Outcome: handoff.Committed}
}

func (g *slowTarget) drain(ctx context.Context) (time.Duration, error) { return g.drainBy(ctx, g) }

// drainBy is already late, and so has many lanes.
func (g *slowTarget) drainBy(ctx context.Context, gateway Gateway) (time.Duration, error) {
	for b := range steering.Bucket(600) {
		g.loads = append(g.loads, steering.Load{Bucket: b, Conns: 1})
	}
	op, begun := &Operation{gateway: gateway, isDrain: true, record: placement.Record{}, credit: credit{waived: true}}, time.Now()
	op.logStart(slog.New(slog.DiscardHandler))
	err := op.empty(ctx, pace.FlatOut(begun.Add(-time.Minute), 0, len(g.loads)))
	return time.Since(begun), err
}

func TestADrainDoesNotSwampASlowTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &slowTarget{each: 1200 * time.Millisecond}
		if took, err := g.drain(t.Context()); err != nil || g.aborts > 100 {
			t.Errorf("after %v and %d aborts: %v", took, g.aborts, err)
		}
	})
}

// A lateTarget takes so long to answer an offer, and is quick after that.
type lateTarget struct {
	*slowTarget
	answersIn time.Duration
}

func (g lateTarget) Handoff(buckets []steering.Bucket, patience int) handoff.Decided {
	if timeout := 500 * time.Millisecond << patience; timeout < g.answersIn {
		time.Sleep(timeout)
		return handoff.Decided{Outcome: handoff.Refused, Reason: reason.Timeout.Because("the target did not answer the offer")}
	}
	time.Sleep(g.answersIn)
	return g.slowTarget.Handoff(buckets, patience)
}

func TestADrainWaitsLongerForATargetThatAnswersOffersLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &slowTarget{}
		if took, err := g.drainBy(t.Context(), lateTarget{g, 1500 * time.Millisecond}); err != nil {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestADrainWaitsForASilentTargetAsLongAsForAnythingElse(t *testing.T) {
	for _, c := range []struct {
		silent, within time.Duration
		down           bool
		want           error
	}{
		{silent: 25 * time.Second, within: 26 * time.Second},
		{silent: time.Hour, within: stallTimeout + 2*probePatience, want: errNowhere},
		{silent: time.Hour, within: 2 * probePatience, down: true, want: errNowhere},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := &slowTarget{idleAt: time.Now().Add(c.silent), down: c.down}
			if took, err := g.drain(t.Context()); !errors.Is(err, c.want) || took > c.within {
				t.Errorf("%+v: it ended after %v: %v", c, took, err)
			}
		})
	}
}
