package store_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (e *etcd) awaitSteering(ctx context.Context) error {
	_, err := e.AwaitSteering(ctx, netip.Addr{})
	return err
}

func (e *etcd) addFronts(names ...string) store.Fronts {
	for _, name := range names {
		e.check(e.AddFront(e.ctx, fleet.Front{Name: name, Addr: peer(1000+int(name[0]), 0).Addr, Mode: fleet.Serving}))
	}
	all, err := e.Fronts(e.ctx)
	e.check(err)
	return all
}

func drained(f fleet.Front) fleet.Front {
	f.Mode = fleet.Drained
	return f
}

func TestABarrierWaitsForEveryFrontThatAnybodyHears(t *testing.T) {
	e, _, _ := startFleet(t)
	all := e.addFronts("a", "b", "stale")
	always := store.Revision{Generation: all.Revision.Generation, Number: 1 << 40}
	e.check(e.ReportProgress(e.ctx, "a", store.Progress{Reached: all.Revision, Unheard: []string{"b", "stale"}})) // which is before any barrier
	e.blocks(e.awaitSteering)
	e.check(e.ReportProgress(e.ctx, "a", store.Progress{Reached: always, Unheard: []string{"stale"}}))
	e.check(e.ReportProgress(e.ctx, "b", store.Progress{Reached: always}))
	e.blocks(e.awaitSteering)

	e.check(e.ReportProgress(e.ctx, "b", store.Progress{Reached: always, Unheard: []string{"stale"}}))
	if unheard, err := e.AwaitSteering(e.ctx, netip.Addr{}); err != nil || !slices.Equal(unheard, all.Fronts[2:]) {
		t.Fatalf("unheard: %v, error: %v", unheard, err)
	}
	e.check(e.ReportProgress(e.ctx, "b", store.Progress{Reached: always}))
	e.check(all.Put(e.ctx, drained(all.Fronts[2])))
	if unheard, err := e.AwaitSteering(e.ctx, netip.Addr{}); err != nil || len(unheard) > 0 {
		t.Fatalf("with it drained, unheard: %v, error: %v", unheard, err)
	}
}

func TestTwoFrontsCannotEachRelyOnTheOther(t *testing.T) {
	e, _, _ := startFleet(t)
	all := e.addFronts("a", "b")
	e.check(all.Put(e.ctx, drained(all.Fronts[0])))
	e.expect(all.Put(e.ctx, drained(all.Fronts[1])), store.ErrConflict)
	if again := e.addFronts("a"); again.Fronts[0].Mode != fleet.Drained {
		t.Errorf("a drained front came back as %+v", again.Fronts[0])
	}
}

func TestAnotherNodesMemoryCannotExcuseAFront(t *testing.T) {
	e, _, _ := startFleet(t)
	all := e.addFronts("a")
	e.check(all.Put(e.ctx, drained(all.Fronts[0])))
	memory := e.memory()
	e.wipe()
	_, err := e.Remind(e.ctx, memory, func() steering.Epoch { return 1 })
	e.check(err)
	if f := e.members().Fronts[0]; f.Mode != fleet.Draining {
		t.Errorf("it may have been undrained since, but came back as %+v", f)
	}
}

func TestAFrontTakesNeitherAnothersNameNorItsAddress(t *testing.T) {
	e, _, _ := startFleet(t)
	all := e.addFronts("a")
	clone, renamed := all.Fronts[0], all.Fronts[0]
	clone.Addr, renamed.Name = clone.Addr.Next(), "b"
	e.expect(e.AddFront(e.ctx, clone), store.ErrFrontTaken)
	e.expect(e.AddFront(e.ctx, renamed), store.ErrFrontTaken)
	if fronts := e.members().Fronts; !slices.Equal(fronts, all.Fronts) {
		t.Fatalf("the fronts are %v", fronts)
	}

	stale := e.memory()
	e.check(all.Remove(e.ctx, "a"))
	e.check(e.AddFront(e.ctx, renamed))
	e.inEachOrder(stale, e.memory(), func() {
		e.check(e.RestoreFront(e.ctx, renamed))
		e.remind(stale, 5)
		if fronts := e.members().Fronts; !slices.Equal(fronts, []fleet.Front{renamed}) {
			t.Errorf("after a loss the fronts are %v", fronts)
		}
	})
}

// Its daemon is stopped, so only the others remember the key that its kernel has.
func TestAStaleMemoryDoesNotBringBackAFrontsOldKey(t *testing.T) {
	e, _, _ := startFleet(t)
	front := e.addFronts("front1").Fronts[0]
	memories := []store.Memory{e.memory()} // with no key, as an earlier build has
	for range 2 {
		front.ClaimKey[0]++
		e.check(e.SetClaimKey(e.ctx, front))
		memories = append(memories, e.memory())
	}
	for _, order := range [][]int{{0, 1, 2}, {1, 2, 0}, {2, 1, 0}} {
		e.wipe()
		for _, i := range order {
			e.remind(memories[i], 5)
		}
		if got, _ := e.members().FrontNamed(front.Name); got.ClaimKey != front.ClaimKey {
			t.Errorf("after the memories %v, the store has key %d of 2", order, got.ClaimKey[0])
		}
	}
}
