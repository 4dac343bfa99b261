package drain

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// holding returns a gateway of 4,500 connections, whose burst begins then.
func holding(burst time.Time) *swellingGateway {
	g := &swellingGateway{begun: burst, left: map[steering.Bucket]bool{}}
	for b := range steering.Bucket(1500) {
		g.left[b] = true
	}
	return g
}

// A hinderedGateway has one more connection, which does not move. That is known beforehand, or only as it is tried.
type hinderedGateway struct {
	*swellingGateway
	why      reason.Reason
	foreseen bool
}

func (g hinderedGateway) Inventories(context.Context) func() Inventory {
	return func() (inv Inventory) {
		if g.foreseen {
			inv.Obstacles = map[steering.Flow]handoff.Obstacle{{}: {Why: g.why}}
		}
		return inv
	}
}

func (g hinderedGateway) State() State {
	s := g.swellingGateway.State()
	if !g.foreseen && s.Buckets < 1500 {
		s.Blockers = map[reason.Reason]int{g.why: 1}
	}
	return s
}

func TestADrainLeavesItsNoticeToWhatCannotMove(t *testing.T) {
	request, refusal := reason.Busy.Because("a request"), reason.Application.Because("it declines")
	for _, c := range []struct {
		why               reason.Reason
		foreseen, hurries bool
	}{
		{handoff.Unattended, true, true},
		{request, true, true},
		{refusal, false, true},
		{request, false, false},
		{handoff.Unfinished, true, false},
		{handoff.Unfinished, false, false},
		{handoff.LateToYield, true, false},
		{handoff.LateToYield, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := hinderedGateway{holding(time.Now().Add(time.Hour)), c.why, c.foreseen}
			op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: 15 * time.Second, GoingDown: true})
			if err := op.Err(); err != nil || op.Progress().Elapsed < 2*time.Second != c.hurries {
				t.Errorf("%+v: its buckets had gone after %v: %v", c, op.Progress().Elapsed, err)
			}
		})
	}
}

// A narrowGateway's link carries 400 connections a second.
type narrowGateway struct {
	*swellingGateway
	link sync.Mutex
	free time.Time
}

func (g *narrowGateway) Handoff(buckets []steering.Bucket, patience int) handoff.Decided {
	begun := time.Now()
	g.link.Lock()
	wait := max(time.Until(g.free), 0) + time.Duration(3*len(buckets))*time.Second/400
	g.free = begun.Add(wait)
	g.link.Unlock()
	time.Sleep(wait)
	d := g.swellingGateway.Handoff(buckets, patience)
	d.Frozen = time.Since(begun)
	return d
}

func TestASlowHostGivesNoneOfItsNoticeToABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(t.Context(), &narrowGateway{swellingGateway: holding(time.Now())}, slog.New(slog.DiscardHandler))
		time.Sleep(3 * time.Second) // until it knows the usual traffic
		op, _ := d.Drain(t.Context(), Request{Deadline: 13 * time.Second, GoingDown: true})
		if err := op.Err(); err != nil || op.Progress().Elapsed > 13*time.Second {
			t.Errorf("11.3 s of work ended with %v, at %+v", err, op.Progress())
		}
	})
}
