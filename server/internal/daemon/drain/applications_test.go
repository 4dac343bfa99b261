package drain

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// crowded is how many buckets have a connection. The rest are empty.
const crowded = 2000

// A mistakenGateway's server closes every connection that it is asked for. The agent hears of that after 50 ms.
type mistakenGateway struct {
	unaccounted
	lost  atomic.Int64
	heard atomic.Bool
}

func (g *mistakenGateway) Handoff(buckets []steering.Bucket, _ int) handoff.Decided {
	if g.heard.Load() {
		return handoff.Decided{Outcome: handoff.Refused}
	}
	d := handoff.Decided{Outcome: handoff.Committed, Frozen: time.Millisecond}
	for _, b := range buckets {
		if b < crowded {
			d.Stayed, d.Frozen = d.Stayed+1, 20*time.Millisecond
		}
	}
	if d.Stayed > 0 {
		g.lost.Add(int64(d.Stayed))
		time.AfterFunc(50*time.Millisecond, func() { g.heard.Store(true) })
	}
	time.Sleep(d.Frozen)
	return d
}

func TestADrainRisksFewClientsUntilOneHasMoved(t *testing.T) {
	var loads []steering.Load
	for b := range steering.Bucket(4096) {
		if loads = append(loads, steering.Load{Bucket: b}); b < crowded {
			loads[b].Conns, loads[b].Worker = 1, 1
		}
	}
	for _, late := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := &mistakenGateway{}
			op := &Operation{gateway: g, isDrain: true}
			op.logStart(slog.New(slog.DiscardHandler))
			op.execute(t.Context(), newPlan(placement.Spread(loads, targets, grain)), pace.FlatOut(time.Now().Add(-late), pace.DrainSlack, crowded), 0)
			if lost := g.lost.Load(); lost == 0 || lost > crowded/3 {
				t.Errorf("a drain that began %v late cut off %d of %d", late, lost, crowded)
			}
		})
	}
}

// A stalledGateway's server reads nothing until it wakes, and then closes all that it was asked for.
type stalledGateway struct {
	unaccounted
	wakes time.Time
	asked atomic.Int64
}

func (g *stalledGateway) State() (s State) {
	if time.Now().After(g.wakes) {
		s.Abandoned.Count = int(g.asked.Load())
	}
	return s
}

func (g *stalledGateway) Handoff(buckets []steering.Bucket, _ int) handoff.Decided {
	if time.Now().After(g.wakes) {
		return handoff.Decided{Outcome: handoff.Refused}
	}
	g.asked.Add(int64(len(buckets)))
	time.Sleep(20 * time.Millisecond)
	return handoff.Decided{Outcome: handoff.Committed, Stayed: len(buckets), Silent: len(buckets), Frozen: 20 * time.Millisecond}
}

func TestADrainAsksAStalledServerForNoMoreUntilItWakes(t *testing.T) {
	var loads []steering.Load
	for b := range steering.Bucket(crowded) {
		loads = append(loads, steering.Load{Bucket: b, Conns: 1, Worker: 1})
	}
	for stall, want := range map[time.Duration][2]int64{
		150 * time.Millisecond: {1, 2 * pace.Batch},
		2 * time.Second:        {1, 2 * pace.Batch},
		time.Hour:              {crowded, crowded}, // its buckets leave all the same
	} {
		synctest.Test(t, func(t *testing.T) {
			g, begun := &stalledGateway{wakes: time.Now().Add(stall)}, time.Now()
			op := &Operation{gateway: g, isDrain: true}
			op.logStart(slog.New(slog.DiscardHandler))
			op.execute(t.Context(), newPlan(placement.Spread(loads, targets, grain)), pace.FlatOut(begun, pace.DrainSlack, crowded), 0)
			if asked, took := g.asked.Load(), time.Since(begun); asked < want[0] || asked > want[1] || took > min(stall, silencePatience)+time.Second {
				t.Errorf("a server that stalled for %v was asked for %d, in %v", stall, asked, took)
			}
		})
	}
}
