package failover_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const floor = 1025

// skipOwner loses the store with gw1, which had the bucket.
func skipOwner(t *testing.T) *member {
	m := newMember(t, 1)
	owner := &m.store.Members.Gateways[0]
	*owner = owner.AsMissing()
	owner.Unheard, owner.Skipped = 1, true
	m.store.Holdings[0], m.store.Floor, m.store.Adopting = steering.Holdings{}, floor, true
	m.watchAt(fleet.Restoring)
	return m
}

func (m *member) watchAt(stage fleet.Stage) {
	m.step(failover.View{Generation: "second", Stage: stage, Members: fleet.Members{Gateways: slices.Clone(m.store.Members.Gateways)}})
}

func TestASkippedGatewaysBucketIsAdoptedOnceItCanResetNobody(t *testing.T) {
	m := skipOwner(t)
	m.run(failover.ResetProof)
	m.expect(steering.Route{})
	m.run(10 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: floor + 1, Quiet: true, Peer: gw(1).Addr})
}

// It had raised its claim after an earlier loss of the store, and nobody else had seen that.
func TestASkippedGatewayThatReturnsWithAHigherClaimKeepsItsBucket(t *testing.T) {
	m := skipOwner(t)
	m.run(10 * time.Second)
	owner := &m.store.Members.Gateways[0]
	*owner = fleet.Gateway{Name: owner.Name, Peer: gw(1), Mode: fleet.Serving, Life: fleet.Alive, Returning: true}
	m.store.Holdings[0] = steering.Holdings{Owner: gw(1), Claims: []steering.Claim{{Epoch: 2 * floor}}}
	m.watchAt(fleet.Adopting)
	m.run(5 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: floor + 1, Quiet: true, Peer: gw(1).Addr}) // it would disown the stragglers
	m.finishReturning(3 * floor)
	m.expect(steering.Route{Kind: steering.Forward, Epoch: 3 * floor, Peer: gw(1).Addr, Ceded: true})
}

func (m *member) finishReturning(raisedTo steering.Epoch) {
	m.store.Members.Gateways[0].Returning = false
	m.store.Holdings[0].Claims = []steering.Claim{{Epoch: raisedTo}}
	m.watchAt(fleet.Adopting)
	m.run(5 * time.Second)
}

func TestOfManySkippedGatewaysTheOneThatWasSteeredToGetsTheCopies(t *testing.T) {
	m := skipOwner(t)
	for _, g := range gateways(40).Gateways[2:] {
		g = g.AsMissing()
		g.Unheard, g.Skipped = 1, true
		m.store.Members.Gateways = append(m.store.Members.Gateways, g)
	}
	m.store.Steered = map[steering.Bucket]netip.Addr{0: gw(30).Addr}
	m.watchAt(fleet.Restoring)
	m.run(10 * time.Second)
	m.expect(steering.Route{Kind: steering.Local, Epoch: floor + 1, Quiet: true, Peer: gw(30).Addr})
}
