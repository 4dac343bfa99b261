package sim

import (
	"slices"
	"strconv"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This is plans.go of server/internal/control/store.

func (s *store) view() failover.View {
	return failover.View{Generation: strconv.Itoa(s.generation), Stage: s.stage, Members: s.members}
}

func (s *store) glance() failover.Glance {
	g := failover.Glance{SettledAt: s.settledAt, BusyAt: max(s.successionRevision, s.reportRevision)}
	if s.stage != fleet.Whole {
		g.FailedAt = s.stageRevision
	}
	for _, h := range s.holdings {
		if at, _ := s.members.At(h.Owner.Addr); failover.NeedsPlan(s.members, at, h.Owner) {
			g.FailedAt = max(g.FailedAt, s.gatewayRevision[at.Name])
		}
	}
	return g
}

func (s *store) plan(r failover.Reading, questions []failover.Review) (*failover.Plan, error) {
	if s.stage == fleet.Restoring && len(s.members.Skipped()) == 0 {
		return nil, errRestoring
	}
	return r.Plan(s.census(), s.revision, questions), nil
}

func (s *store) beginDealing(p *failover.Plan) error {
	if s.successionRevision > p.Revision {
		s.activity[OvertakenPlans]++
		return errConflict
	}
	s.revision++
	s.token, s.successionRevision = p, s.revision
	return nil
}

func (s *store) deal(p *failover.Plan, share *placement.Inheritance) error {
	changed := func(g fleet.Gateway) bool {
		return (p.Adopting || g.Name == share.To.Name || slices.Contains(share.Parties, g.Name)) && s.gatewayRevision[g.Name] > p.Revision
	}
	if s.token != p || slices.ContainsFunc(s.members.Gateways, changed) || share.Involved && s.holdingsRevision[share.To.Peer] > p.Revision {
		return errConflict
	}
	h := s.holdingsOf(share.To.Peer)
	h.Inherited = slices.Concat(h.Inherited, share.Claims)
	s.putHoldings(h)
	s.successionRevision = s.revision
	s.activity[Inheritances]++
	s.mayStop(share.To.Peer)
	return nil
}

// chores returns the writes of a plan that come after its shares.
func (s *store) chores(p *failover.Plan, calls []steering.Peer) (writes []func(*store) error) {
	add := func(write func()) { writes = append(writes, func(*store) error { write(); return nil }) }
	if len(calls) > 0 {
		add(func() {
			for _, h := range s.running() {
				if slices.Contains(calls, h.self) {
					h.agent.member.called = true
					h.agent.member.watch()
				}
			}
		})
	}
	for _, b := range p.Bypasses {
		writes = append(writes, func(*store) error {
			if s.gateway(s.machineAt(b.From.Addr)) != b.From {
				return errConflict
			}
			s.activity[Bypasses]++
			s.putGateway(b.To)
			return nil
		})
	}
	if len(p.Spent) > 0 {
		add(func() { s.dropCommits(p.Spent) })
	}
	for _, owner := range p.Forget {
		add(func() { s.forget(owner) })
	}
	if p.Adopted {
		add(s.endAdoption)
	}
	return writes
}

func (s *store) dropCommits(spent []steering.Commit) {
	s.putCommits(slices.DeleteFunc(slices.Clone(s.members.Commits), func(c steering.Commit) bool { return slices.Contains(spent, c) }))
}

func (s *store) report(settledAt int64) int64 {
	s.revision++
	s.settledAt, s.reportRevision = settledAt, s.revision
	return s.revision
}
