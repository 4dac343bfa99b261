package store_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestARemovedHostThatReachesAnEmptyStoreFirstIsPutOutAgain(t *testing.T) {
	e, _, gw2 := startFleet(t)
	front := fleet.Front{Name: "gw2", Addr: gw2.Gateway.Addr, Mode: fleet.Drained, KeySerial: 5}
	e.check(e.AddFront(e.ctx, front))
	stale := e.memory()
	removed := e.memory()
	removed.Members.Gateways, removed.Members.Fronts = removed.Members.Gateways[:1], nil
	removed.Members.Removed, removed.Members.FormerFronts = []fleet.Gateway{gw2.Gateway}, []fleet.Front{front}
	removed.Members.Revoked = fleet.Revocations{{Holder: front.Addr.String(), Roles: fleet.AllRoles, At: 1}}

	// join is a host at that address, with what it remembers.
	join := func(m store.Memory, incarnation uint64) {
		_, err := e.Remind(e.ctx, m, noEpoch)
		e.check(err)
		a := joinRequest(2, incarnation)
		a.Remembered = &store.Records{Mode: fleet.Drained}
		a.Remembered.Holdings.Owner = a.Self
		e.join(a)
		front.KeySerial++
		e.check(e.RestoreFront(e.ctx, front))
		_, err = e.Remind(e.ctx, removed, noEpoch)
		e.check(err)
	}
	e.wipe()
	join(stale, 7)
	if m := e.members(); m.HasNodeAt(front.Addr) || !slices.Equal(m.Revoked, removed.Members.Revoked) {
		t.Errorf("the fleet is %+v", m)
	}

	later := stale
	later.Members.Revoked = removed.Members.Revoked
	e.wipe()
	join(later, 8)
	if m := e.members(); len(m.Fronts) != 1 || len(m.Gateways) != 2 {
		t.Errorf("a later host at that address was put out: %+v", m)
	}
}

func TestRevocationsOutlastASecondInit(t *testing.T) {
	e := startEtcd(t)
	e.check(e.init(layout, 1))
	revoked := fleet.Revocations{{Holder: "alice", Roles: fleet.OperatorRole, At: 1}}
	boot := func(remembered fleet.Revocations) error {
		return e.RemindAfterBoot(e.ctx, store.Memory{Members: fleet.Members{Revoked: remembered}}, fleet.Members{Gateways: make([]fleet.Gateway, 1)}, func() { t.Error("its disk is not old") })
	}
	e.expect(boot(nil), store.ErrFounding) // it was not named, and may have been removed
	e.join(joinRequest(1, 7))
	e.check(boot(revoked))
	if got := e.members().Revoked; !slices.Equal(got, revoked) {
		t.Errorf("the store has %v", got)
	}
}

func TestANewKeyIsOwedFromARevocationUntilItsLastStep(t *testing.T) {
	e, _, _ := startFleet(t)
	expect := func(want bool, when string) {
		if owed, err := e.OwesKeys(e.ctx); err != nil || owed != want {
			t.Errorf("%s, it is %t: %v", when, owed, err)
		}
	}
	expect(false, "at first")
	e.check(e.Revoke(e.ctx, fleet.Revocation{Holder: "alice", Roles: fleet.OperatorRole, At: 1}))
	for range 3 {
		expect(true, "before a step")
		e.check(e.StepKeys(e.ctx, func(m fleet.Members) (steering.Keys, error) { return m.Keys.Next([16]byte{7}, true, 0), nil }))
	}
	expect(false, "at last")
}

func TestAGatewayThatASecondInitNamesWaitsForNobody(t *testing.T) {
	e := startEtcd(t)
	named := fleet.Gateway{Name: "gw1", Peer: steering.Peer{Addr: netip.MustParseAddr(storetest.Endpoint), Incarnation: fleet.NeverBooted}}
	e.check(e.Init(e.ctx, layout, []fleet.Gateway{named}, []steering.Holdings{{Owner: named.Peer}}))
	e.expect(e.RemindAfterBoot(e.ctx, store.Memory{}, fleet.Members{Fronts: make([]fleet.Front, 1)}, nil), store.ErrFounding)
	e.check(e.RemindAfterBoot(e.ctx, store.Memory{}, fleet.Members{Gateways: make([]fleet.Gateway, 1)}, nil))
}
