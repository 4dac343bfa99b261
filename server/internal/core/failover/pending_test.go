package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// returning is back from an absence in which gw3 inherited its bucket, and died before any front could steer by that.
func returning(t *testing.T) *member {
	m := newMember(t, 2)
	m.store.Members = gateways(3)
	m.store.Members.Gateways[1].Returning, m.store.Members.Gateways[2].Life = true, fleet.Dead
	m.store.Holdings = append(m.store.Holdings, steering.Holdings{Owner: gw(3), Inherited: []steering.Claim{{Epoch: 2}}})
	m.watch()
	return m
}

func TestAReturningGatewayKeepsItsClaimUntilFrontsCanSteerByItsDeadSuccessorsHeir(t *testing.T) {
	m := returning(t)
	m.store.Present = []string{"gw1", "gw2"}
	for range 1000 {
		if m.run(10 * time.Millisecond); len(m.store.Holdings[1].Claims) == 0 {
			t.Fatalf("it could be drained, though every front still steers to it; its route is %+v", m.route)
		}
	}
	m.store.Holdings[0].Claims = []steering.Claim{{Epoch: 3}}
	m.run(10 * time.Second)
	m.expect(steering.Route{Kind: steering.Forward, Epoch: 3, Peer: gw(1).Addr, Ceded: true})
}

func TestAReturningGatewayDoesNotWaitForAnHeirThatCannotCome(t *testing.T) {
	m := returning(t) // gw1 has no agent
	m.run(10 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 3})
}

// It is dealt nothing, so only giving way can end its return.
func TestADrainedGatewayThatReturnsDoesNotWaitForAnHeirThatCannotCome(t *testing.T) {
	m := returning(t)
	m.store.Members.Gateways[1].Mode = fleet.Drained
	m.run(10 * time.Second)
	if m.store.Members.Gateways[1].Returning || len(m.store.Holdings[1].Claims) > 0 {
		t.Errorf("it is %+v, and holds %+v", m.store.Members.Gateways[1], m.store.Holdings[1])
	}
}

// gw3 was the target of bucket 1's commit, and the last owner of bucket 0. Bucket 1's successor has stopped between its two writes.
func TestASourceThatKeepsItsClaimStillResetsItsDeadTargetsOtherClients(t *testing.T) {
	m := newMember(t, 2)
	m.Buckets = 2
	m.node, _ = handoff.Recover(handoff.Config{Self: gw(2), Layout: steering.Layout{Buckets: 2}}, m.now, handoff.Leftovers{
		Buckets: map[steering.Bucket]steering.Route{0: {Kind: steering.Local, Epoch: 2, Quiet: true}, 1: {Kind: steering.InHandoff, Epoch: 2, Slot: 1}},
		Records: map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 7, Peer: gw(3)}},
	})
	m.node.Step(m.now, handoff.Holders{Of: map[steering.Bucket][]steering.Peer{0: {gw(3)}}})
	m.store.Members = gateways(3)
	m.store.Members.Gateways[2].Life = fleet.Dead
	m.store.Holdings[0].Inherited = []steering.Claim{{Bucket: 1, Epoch: 3}}
	m.watch()
	m.run(10 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: 2})
	if len(m.store.Holdings[1].Claims) != 2 {
		t.Errorf("its holdings are %+v", m.store.Holdings[1])
	}
}
