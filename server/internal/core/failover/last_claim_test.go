package failover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// gw3 died before it stored the bucket that gw2 had committed to it. gw2 asks about that before it learns
// of its own mark, so the planner owes it nothing, and gw1 has no agent to inherit with.
func TestAnUnheardSourceKeepsTheLastClaimOnItsDeadTargetsBucket(t *testing.T) {
	m := newMember(t, 2)
	m.node, _ = handoff.Recover(handoff.Config{Self: gw(2), Layout: steering.Layout{Buckets: 1}}, m.now, handoff.Leftovers{
		Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.InHandoff, Epoch: 2, Slot: 1}},
		Records: map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 7, Peer: gw(3)}},
	})
	m.store.Members = gateways(3)
	m.store.Members.Gateways[2].Life = fleet.Dead
	m.store.Holdings[1], _ = m.node.Holdings()
	self := &m.store.Members.Gateways[1]
	m.whileAsking = func() {
		m.whileAsking, self.Unheard = nil, 1
		m.planner.See(m.now, failover.View{Generation: "first", Members: m.store.Members, Age: failover.ProofOver})
	}
	// No planner looks at the death before it asks.
	m.Step(m.now, m.node, failover.View{Generation: "first", Members: fleet.Members{Gateways: slices.Clone(m.store.Members.Gateways)}})
	if m.run(10 * time.Second); self.Unheard == 0 || len(m.store.Holdings[1].Claims) == 0 {
		t.Fatalf("its record is %+v, and the store has %+v", *self, m.store.Holdings)
	}

	self.Unheard, self.Returning = 0, true
	m.watch()
	m.run(10 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 3})
	if h := m.store.Holdings[1]; !self.Current() || len(h.Claims) != 1 || len(h.Intents)+len(h.Commits) > 0 {
		t.Errorf("its record is %+v, and its holdings are %+v", *self, h)
	}
}
