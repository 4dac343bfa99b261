package store_test

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (e *etcd) remove(g *store.Registration) {
	e.t.Helper()
	e.kill(g.Gateway.Name)
	e.check(e.Forget(e.ctx, g.Gateway.Peer))
	dead, _ := e.members().Named(g.Gateway.Name)
	e.check(e.RemoveGateway(e.ctx, dead))
}

func (e *etcd) expectMissing(names ...string) {
	e.t.Helper()
	if m := e.members(); !slices.Equal(m.Missing(), names) {
		e.t.Fatalf("want %v missing, in %+v", names, m.Gateways)
	}
}

// inEachOrder loses the store, gives it both memories, and calls check.
func (e *etcd) inEachOrder(stale, fresh store.Memory, check func()) {
	for _, order := range [][]store.Memory{{stale, fresh}, {fresh, stale}} {
		e.wipe()
		for _, m := range order {
			e.remind(m, 5)
		}
		check()
	}
}

func TestNoMemoryBringsBackARemovedGateway(t *testing.T) {
	e, gw1, _ := startFleet(t)
	stale := e.memory()
	e.remove(gw1)
	e.inEachOrder(stale, e.memory(), func() {
		e.expectMissing("gw2")
		_, err := e.Join(e.ctx, rejoin(gw1))
		e.expect(err, store.ErrDead)
	})
}

func TestAStaleMemoryOfARemovalSparesTheNextGatewayThere(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.remove(gw1)
	stale := e.memory()
	next := e.join(joinRequest(1, 8))
	e.inEachOrder(stale, e.memory(), func() {
		e.expectMissing("gw1", "gw2")
		e.join(rejoin(next))
	})
}

func TestAGatewayOutranksAMemoryOfWhoHadItsNameOrAddress(t *testing.T) {
	renamed, moved := joinRequest(1, 8), joinRequest(3, 8)
	renamed.Name, moved.Name = "gw9", "gw1"
	for _, request := range []store.JoinRequest{renamed, moved} {
		t.Run(request.Name, func(t *testing.T) {
			e, gw1, _ := startFleet(t)
			stale := e.memory()
			e.check(e.Forget(e.ctx, gw1.Gateway.Peer))
			e.remove(e.join(joinRequest(1, 17))) // a life that that memory never knew
			next := e.join(request)
			e.inEachOrder(stale, e.memory(), func() {
				e.join(rejoin(next))
				e.expectMissing("gw2")
				e.remind(stale, 5)
				e.expectMissing("gw2")
			})
		})
	}
}

// Fronts that boot learn from the members whom to refuse.
func TestARemovalStaysListedThroughLossAfterLoss(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.remove(gw1)
	for range 2 {
		m := e.memory()
		e.wipe()
		e.remind(m, 5)
		if gone := e.members().StillGone(); len(gone) != 1 || gone[0] != gw1.Gateway.Peer {
			t.Fatalf("gone: %v", gone)
		}
	}
}

func TestALostRollHasTheLongestTimeoutThatIsRemembered(t *testing.T) {
	e, _, _ := startFleet(t)
	stale := e.memory()
	stale.Members.Rolling, stale.Members.RollTimeout = true, 9*time.Second
	fresh := stale
	fresh.Members.RollTimeout = time.Hour
	e.inEachOrder(stale, fresh, func() {
		if lock, err := e.RollLock(e.ctx); err != nil || lock.LostTimeout != time.Hour {
			t.Errorf("%+v, %v", lock, err)
		}
	})
}

func TestNorDoTwoMemoriesThatComeAtOnce(t *testing.T) {
	e, gw1, _ := startFleet(t)
	stale := e.memory()
	e.remove(gw1)
	fresh := e.memory()
	for i := range 60 {
		e.wipe()
		e.remind(store.Memory{Generation: stale.Generation, Layout: stale.Layout}, 5)
		var reminding errgroup.Group
		for late, m := range []store.Memory{fresh, stale} {
			reminding.Go(func() error {
				time.Sleep(time.Duration((1-late)*i) * 20 * time.Microsecond)
				_, err := e.Remind(e.ctx, m, func() steering.Epoch { return 5 })
				return err
			})
		}
		e.check(reminding.Wait())
		e.expectMissing("gw2")
	}
}
