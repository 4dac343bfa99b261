package failover

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestACommitAmongTheMembersIsKeptUntilItsTargetReadsItOrDies(t *testing.T) {
	var c placement.Census
	for i, life := range []fleet.Life{fleet.Alive, fleet.Dead, fleet.Alive} {
		p := steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), Incarnation: 7}
		c.Members.Gateways = append(c.Members.Gateways, fleet.Gateway{Peer: p, Life: life})
		c.Members.Commits = append(c.Members.Commits, steering.Commit{Target: p, ID: uint64(i)})
	}
	plan := Reading{}.Plan(c, 1, []Review{{Self: c.Members.Gateways[0].Peer}})
	got := plan.Answers[0]
	if !slices.Equal(got.Commits, []handoff.ID{0}) || !slices.Equal(got.Spent, c.Members.Commits[:1]) || !slices.Equal(plan.Spent, c.Members.Commits[1:2]) {
		t.Errorf("it takes %v and drops %v, and the planner drops %v", got.Commits, got.Spent, plan.Spent)
	}
}
