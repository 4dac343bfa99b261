package store_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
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

func (e *etcd) record(v failover.Verdict, evidence failover.Evidence) error {
	stored, err := e.Record(e.ctx, evidence, v)
	if err == nil && len(stored) == 0 {
		return store.ErrConflict
	}
	return err
}

func TestVerdictsShareWritesAndOneThatIsStaleCostsNoOther(t *testing.T) {
	e, _, _ := startFleet(t)
	var verdicts []failover.Verdict
	for n := 3; n < 43; n++ {
		verdicts = append(verdicts, unheard(e.join(joinRequest(n, 7)).Gateway))
	}
	verdicts[0].From.Returning = true
	before, err := e.Evidence(e.ctx)
	e.check(err)
	stored, err := e.Record(e.ctx, before, verdicts...)
	e.check(err)
	after, err := e.Evidence(e.ctx)
	if e.check(err); !slices.Equal(stored, verdicts[1:]) || len(e.members().Addrs(fleet.Gateway.Down)) != 39 || after.Revision != before.Revision+2 {
		t.Errorf("%d were stored, in %d writes", len(stored), after.Revision-before.Revision)
	}
}

func TestAReaderThatIsSentOnlyChangesMissesNone(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.addFronts("a", "b")
	reader, reports := e.NewEvidenceReader(), make(chan failover.Report)
	await := func(wanted func(failover.Evidence) bool) failover.Evidence {
		fresh := e.awaitEvidence(gw1.Gateway, wanted)
		read, err := reader.Read(e.ctx, gw1.Gateway)
		if e.check(err); !reflect.DeepEqual(read.Fronts, fresh.Fronts) {
			t.Fatalf("it has %+v, and the store %+v", read.Fronts, fresh.Fronts)
		}
		return read
	}
	ctx, stop := context.WithCancel(e.ctx)
	defer stop()
	go e.KeepReporting(ctx, "a", reports, func(store.Term) {})
	reports <- failover.Report{}
	first := await(func(e failover.Evidence) bool { return e.Fronts["a"] != nil })
	if await(func(failover.Evidence) bool { return true }).Fronts["a"] != first.Fronts["a"] {
		t.Error("it read an unchanged report again")
	}
	reports <- failover.Report{Lost: []string{"b"}}
	await(func(e failover.Evidence) bool { return len(e.Fronts["a"].Lost) > 0 })
	stop()
	await(func(e failover.Evidence) bool { return e.Fronts["a"] == nil })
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
	e.check(e.record(unheard(gw1.Gateway), evidence))
	e.expect(e.record(unheard(gw1.Gateway), evidence), store.ErrConflict)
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
	e.expect(e.record(dying(gw1.Gateway), before), store.ErrConflict)

	go e.StayPresent(e.ctx, "gw2")
	stop()
	latest := e.awaitEvidence(gw2.Gateway, func(e failover.Evidence) bool { return len(e.Present) == 1 && len(e.Absent()) == 1 })
	e.expect(e.record(dying(gw2.Gateway), latest), store.ErrConflict)
	e.expect(e.DeclareDead(e.ctx, gw2.Gateway), store.ErrConflict)
	e.check(e.record(dying(gw1.Gateway), latest))
}
