package drain

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// crowded is how many buckets have a connection. The rest are empty.
const crowded = 2000

// A mistakenGateway's server closes every connection that it is asked for. The agent hears of that after 50 ms.
type mistakenGateway struct {
	Gateway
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
			op.execute(t.Context(), newPlan(placement.Spread(loads, targets, grain)), flatOut(time.Now().Add(-late), drainSlack, crowded), 0)
			if lost := g.lost.Load(); lost == 0 || lost > crowded/3 {
				t.Errorf("a drain that began %v late cut off %d of %d", late, lost, crowded)
			}
		})
	}
}
