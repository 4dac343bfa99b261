package store_test

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (e *etcd) memory() store.Memory {
	e.t.Helper()
	l, err := e.Layout(e.ctx)
	e.check(err)
	now, err := e.SetBarrier(e.ctx)
	e.check(err)
	return store.Memory{Generation: now.Generation, Layout: l, Members: e.members()}
}

func (e *etcd) remind(m store.Memory, highest steering.Epoch) (g store.Generation) {
	e.t.Helper()
	e.eventually(func() (err error) {
		g, err = e.Remind(e.ctx, m, func() steering.Epoch { return highest })
		return err
	})
	return g
}

// rejoin applies with what a registration had.
func rejoin(old *store.Registration) store.JoinRequest {
	return store.JoinRequest{
		Name: old.Gateway.Name, Self: old.Gateway.Peer, Buckets: buckets,
		Remembered: &store.Records{Mode: old.Gateway.Mode, Holdings: old.Holdings},
	}
}

func TestNothingCarriesOverALoss(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	await := e.follow()
	await(func(store.Update) bool { return true })
	evidence, err := e.Evidence(e.ctx)
	e.check(err)
	fronts, err := e.Fronts(e.ctx)
	e.check(err)
	memory := e.memory()

	// The same history again, so that every revision is what it was.
	e.wipe()
	e.expect(e.publish(gw1, gw1.Holdings), store.ErrNoFleet)
	e.check(e.init(layout, 2))
	e.join(joinRequest(1, 7))
	e.join(joinRequest(2, 7))

	e.expect(e.publish(gw1, gw1.Holdings), store.ErrLost)
	e.expect(e.record(unheard(gw2.Gateway), evidence), store.ErrLost)
	e.expect(e.ReportProgress(e.ctx, "front1", store.Progress{Reached: store.Revision{Generation: memory.Generation, Number: 99}}), store.ErrLost)
	e.expect(fronts.Put(e.ctx, front1), store.ErrLost)
	await(func(u store.Update) bool { return u.Generation != memory.Generation })
}

func TestNobodyInheritsWhileAGatewayIsMissing(t *testing.T) {
	e, _, gw2 := startFleet(t)
	e.check(e.AddFront(e.ctx, front1))
	stale := e.memory()
	gw1 := e.join(joinRequest(1, 8))
	e.check(e.publish(gw1, steering.Holdings{Owner: peer(1, 8), Claims: []steering.Claim{{Bucket: 0, Epoch: 2}}}))
	e.wipe()
	generation := e.remind(stale, 50)
	e.remind(stale, 5)
	if m := e.members(); m.IsDead(peer(1, 8)) || !slices.Equal(m.Missing(), []string{"gw1", "gw2"}) {
		t.Fatalf("a stale memory gave %+v", m)
	}

	back := e.join(rejoin(gw1))
	if !back.Gateway.Returning {
		t.Error("it must find out whether a successor that was lost has its buckets")
	}
	e.remind(stale, 5)
	e.expect(e.BeginAdoption(e.ctx), store.ErrRestoring)
	_, _, err := e.Census(e.ctx, buckets)
	e.expect(err, store.ErrRestoring)

	e.kill("gw2")
	_, err = e.Join(e.ctx, rejoin(gw2))
	e.expect(err, store.ErrDead)
	e.blocks(e.BeginAdoption) // for the front, which has not been back
	e.check(e.ReportProgress(e.ctx, front1.Name, store.Progress{Reached: store.Revision{Generation: generation, Number: 1 << 40}}))
	e.check(e.BeginAdoption(e.ctx))

	census, _, err := e.Census(e.ctx, buckets)
	e.check(err)
	census.Present = []string{"gw1"}
	census.Members.Gateways[0].Returning = false
	dealer := census.NewDealer(census.Ownerships(buckets), nil)
	dealer.DealOrphans(nil)
	claims := dealer.Shares[0].Claims
	if len(claims) != buckets-1 || claims[0].Epoch <= 50 || census.Adopted(census.Ownerships(buckets)) {
		t.Fatalf("gw1 would adopt %v", claims)
	}
	e.blocks(e.awaitSteering)
	e.check(e.EndAdoption(e.ctx))
	e.check(e.awaitSteering(e.ctx))
}

func TestADaemonFollowsNoOtherFleetAndFoundsNoneUnaided(t *testing.T) {
	e, _, _ := startFleet(t)
	memory, other := e.memory(), layout
	e.wipe()
	_, err := e.Remind(e.ctx, store.Memory{Layout: layout}, nil)
	e.expect(err, store.ErrNoFleet)

	other.HashKey[0]++
	e.check(e.init(other, 2))
	_, err = e.Remind(e.ctx, memory, nil)
	e.expect(err, store.ErrOtherFleet)
}

func TestAStoreThatHasGoneBackInTimeIsEmptied(t *testing.T) {
	e, gw1, _ := startFleet(t)
	backup := t.TempDir()
	e.server.Stop()
	e.check(os.CopyFS(backup, os.DirFS(e.server.Dir)))
	e.server.Start()
	e.eventually(func() error { return e.setMode(gw1, fleet.Drained) })

	e.server.ReplaceDisk(backup)
	e.eventually(func() error {
		members, err := e.Members(e.ctx)
		if err == nil {
			t.Fatalf("the store gave its old members: %+v", members)
		} else if errors.Is(err, store.ErrNoFleet) {
			return nil
		}
		return err
	})
}

// As after a backup is restored, if no daemon ran throughout and every front has rebooted.
func TestARememberedVerdictIsPutBack(t *testing.T) {
	e, _, _ := startFleet(t)
	memory := e.memory()
	memory.Members.Gateways[0].Life, memory.Members.Gateways[0].Incarnation = fleet.Dead, 6 // an earlier life
	memory.Members.Gateways[1].Life = fleet.Dying
	e.remind(memory, 0)
	if g := e.members().Gateways; g[0].Life != fleet.Alive || g[1].Life != fleet.Dying {
		t.Fatalf("the gateways are %+v", g)
	}
}

func TestAStoreThatHasForgottenADeathIsRestoredAfresh(t *testing.T) {
	e, _, _ := startFleet(t)
	memory := e.memory()
	memory.Members.Gateways[1].Life = fleet.Dead
	if e.remind(memory, 0) == memory.Generation {
		t.Fatal("the store kept its old claims")
	}
	_, _, err := e.Census(e.ctx, buckets)
	e.expect(err, store.ErrRestoring)
}

// It may have been powered off, so it cannot say so itself.
func TestAStaleMemoryDoesNotUndrainAGateway(t *testing.T) {
	e, gw1, _ := startFleet(t)
	stale := e.memory()
	e.check(e.setMode(gw1, fleet.Drained))
	fresh := e.memory()
	e.wipe()
	for _, m := range []store.Memory{stale, fresh, stale} {
		e.remind(m, 5)
	}
	for i, want := range []fleet.Mode{fleet.Drained, fleet.Serving} {
		if g := e.join(joinRequest(i+1, 8)).Gateway; g.Mode != want {
			t.Errorf("%s booted %s, and was %s", g.Name, g.Mode, want)
		}
	}
}

// A daemon that started afterwards has seen no revision go back. It would shut the tunnel to a front that the backup lacks.
func TestAMemoryShowsThatTheStoreIsAnOldBackup(t *testing.T) {
	e, _, _ := startFleet(t)
	memory, front := e.memory(), fleet.Front{Name: "newer", Addr: netip.MustParseAddr("10.0.1.99"), Mode: fleet.Serving}
	now, err := e.SetBarrier(e.ctx)
	e.check(err)
	if memory.Revision = now.Number; e.remind(memory, 0) != memory.Generation {
		t.Fatal("a sound store was emptied")
	}
	memory.Revision, memory.Members.Fronts = now.Number+1, append(memory.Members.Fronts, front)
	e.remind(memory, 0)
	if _, known := e.members().FrontNamed(front.Name); !known {
		t.Fatal("the store still lacks the front")
	}
}
