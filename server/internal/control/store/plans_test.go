package store_test

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var shared = []steering.Claim{{Bucket: 0, Epoch: 5}}

// planFor reads a census, and returns a plan that gives to one of from's buckets.
func (e *etcd) planFor(to, from *store.Registration) *failover.Plan {
	_, revision, err := e.Census(e.ctx, buckets)
	e.check(err)
	share := &placement.Inheritance{To: to.Gateway, Claims: shared, Parties: []string{from.Gateway.Name}}
	return &failover.Plan{Revision: revision, Shares: []*placement.Inheritance{share}, Report: failover.Unsettled}
}

func (e *etcd) carryOut(p *failover.Plan) error {
	_, err := e.CarryOut(e.ctx, p, buckets)
	return err
}

func TestASuccessorCannotMissItsShare(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	await := e.follow()
	await(func(store.Update) bool { return true })
	e.check(e.carryOut(e.planFor(gw2, gw1)))
	await(func(u store.Update) bool { return slices.Contains(u.Called, gw2.Gateway.Peer) })
	e.expect(gw2.Check(e.ctx), store.ErrConflict)
	e.expect(e.setMode(gw2, fleet.Drained), store.ErrConflict)
	if taken, err := gw2.TakeShares(e.ctx, buckets); !taken || !slices.Equal(gw2.Holdings.Inherited, shared) {
		t.Fatalf("it has read %+v: %v", gw2.Holdings, err)
	}
	e.check(gw2.Check(e.ctx))
}

func TestWhatVoidsAShare(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	gw3 := e.join(joinRequest(3, 7))
	touch := func(g *store.Registration) func(*failover.Plan) {
		return func(*failover.Plan) { e.check(e.setMode(g, fleet.Serving)) }
	}
	write := func(*failover.Plan) { e.check(e.publish(gw2, gw2.Holdings)) }
	for _, test := range []struct {
		name      string
		meanwhile func(*failover.Plan)
		want      error
	}{
		{"not a bystander's record", touch(gw3), nil},
		{"not the successor's other affairs", write, nil},
		{"the successor's record", touch(gw2), store.ErrConflict},
		{"a party's record", touch(gw1), store.ErrConflict},
		{"any record, in an adoption", func(p *failover.Plan) { p.Adopting = true; touch(gw3)(p) }, store.ErrConflict},
		{"the holdings of a successor that is involved", func(p *failover.Plan) { p.Shares[0].Involved = true; write(p) }, store.ErrConflict},
		{"another plan", func(*failover.Plan) { e.check(e.carryOut(e.planFor(gw3, gw1))) }, store.ErrConflict},
	} {
		p := e.planFor(gw2, gw1)
		test.meanwhile(p)
		t.Log(test.name)
		if test.want != nil {
			e.expect(e.carryOut(p), test.want)
			e.check(gw2.Check(e.ctx))
			continue
		}
		e.check(e.carryOut(p))
		_, err := gw2.TakeShares(e.ctx, buckets)
		e.check(err)
		e.check(e.publish(gw2, steering.Holdings{Owner: gw2.Gateway.Peer, Claims: gw2.Holdings.Claims}))
	}
}

func TestABypassedGatewayCannotComeBackOnACensusThatAPlanHasOvertaken(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	p := e.planFor(gw2, gw1)
	e.check(e.carryOut(p))
	e.expect(gw1.Write(e.ctx, failover.Write{Holdings: gw1.Holdings, Census: p.Revision}), store.ErrConflict)
}

func TestARebootInARollLeavesPlannersNothingToDo(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.check(e.publish(gw1, steering.Holdings{Owner: gw1.Gateway.Peer}))
	for n, g := range []*store.Registration{gw1, gw2} {
		e.check(e.setMode(g, fleet.Drained))
		e.join(joinRequest(n+1, g.Gateway.Incarnation+1))
		glance, err := e.Glance(e.ctx)
		if e.check(err); glance.FailedAt > glance.SettledAt != (len(g.Holdings.Claims) > 0) {
			t.Errorf("after it left %d claims, a planner sees %+v", len(g.Holdings.Claims), glance)
		}
	}
}

// The second planner's census shows none of the first one's shares, so it deals the same bucket.
func TestAPlannerThatWasPausedInMidDealCannotDealABucketAgain(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	gw3 := e.join(joinRequest(3, 7))
	resume, err := e.Begin(e.ctx, e.planFor(gw2, gw1), buckets)
	e.check(err)
	e.check(e.carryOut(e.planFor(gw3, gw1)))
	e.expect(resume(), store.ErrConflict)
	e.check(gw2.Check(e.ctx))
}
