package store_test

import (
	"context"
	"errors"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func unheard(g fleet.Gateway) failover.Verdict {
	v := failover.Verdict{From: g, To: g}
	v.To.Unheard = 1
	return v
}

func (e *etcd) awaitEvidence(of fleet.Gateway, wanted func(failover.Evidence) bool) (evidence failover.Evidence) {
	e.t.Helper()
	e.eventually(func() (err error) {
		if evidence, err = e.Evidence(e.ctx, of); err == nil && !wanted(evidence) {
			err = errors.New("the evidence never came")
		}
		return err
	})
	return evidence
}

func TestAGatewayCannotMissItsMark(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.check(gw1.Check(e.ctx))
	evidence, err := e.Evidence(e.ctx)
	e.check(err)
	e.check(e.Record(e.ctx, unheard(gw1.Gateway), evidence))
	e.expect(e.Record(e.ctx, unheard(gw1.Gateway), evidence), store.ErrConflict)
	e.expect(gw1.Check(e.ctx), store.ErrConflict)
	e.expect(e.publish(gw1, gw1.Holdings), store.ErrConflict)

	if g, err := e.Glance(e.ctx); err != nil || g.FailedAt <= g.SettledAt {
		t.Errorf("a planner would see %+v: %v", g, err)
	}
}

func TestADeathNeedsEvidenceThatStillStands(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.addFronts("a")
	reports := make(chan failover.Report)
	ctx, stop := context.WithCancel(e.ctx)
	defer stop()
	go e.KeepReporting(ctx, "a", reports, func(store.Term) {})
	dying := func(g fleet.Gateway) failover.Verdict {
		v := failover.Verdict{From: g, To: g}
		v.To.Life = fleet.Dying
		return v
	}

	reports <- failover.Report{Silent: []steering.Peer{gw1.Gateway.Peer}}
	before := e.awaitEvidence(gw1.Gateway, func(e failover.Evidence) bool { return len(e.Absent())+len(e.Hearing(gw1.Gateway.Peer)) == 0 })
	reports <- failover.Report{}
	e.awaitEvidence(gw1.Gateway, func(e failover.Evidence) bool { return len(e.Hearing(gw1.Gateway.Peer)) == 1 })
	e.expect(e.Record(e.ctx, dying(gw1.Gateway), before), store.ErrConflict)

	go e.StayPresent(e.ctx, "gw2")
	stop()
	latest := e.awaitEvidence(gw2.Gateway, func(e failover.Evidence) bool { return len(e.Present) == 1 && len(e.Absent()) == 1 })
	e.expect(e.Record(e.ctx, dying(gw2.Gateway), latest), store.ErrConflict)
	e.expect(e.DeclareDead(e.ctx, gw2.Gateway), store.ErrConflict)
	e.check(e.Record(e.ctx, dying(gw1.Gateway), latest))
}
