package front

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

type routes map[steering.Bucket]steering.Route

func (r routes) Steering(b steering.Bucket) (netip.Addr, steering.Epoch) {
	return r[b].Peer, r[b].Epoch
}

func (r routes) Steer(b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	r[b] = steering.Route{Peer: owner, Epoch: e}
}

func claim(g store.Generation, revision int64, b steering.Bucket, e steering.Epoch) store.Update {
	h := steering.Holdings{Claims: []steering.Claim{{Bucket: b, Epoch: e}}}
	return store.Update{Generation: g, Revision: revision, Holdings: []steering.Holdings{h}}
}

func TestABarrierIsReachedOnlyAfterEveryLateUpdateBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routes{}
		barriers := make(latest, 1)
		table := newTable(r, func() time.Duration { return rand.N(time.Second) }, barriers.set, quietMeter())
		table.receive(claim("a", 1, 0, 1))
		if first := <-barriers; first.Number != 1 || r[0].Epoch != 1 {
			t.Fatalf("reached %v with %v", first, r)
		}
		for n := range 50 {
			table.receive(claim("a", int64(2+n), steering.Bucket(n%10), steering.Epoch(2+n)))
		}
		table.receive(store.Update{Generation: "a", Revision: 52, Barrier: true})
		reached := <-barriers
		for b := range steering.Bucket(10) {
			if reached.Number != 52 || r[b].Epoch != steering.Epoch(42+b) {
				t.Fatalf("reached %v with %v", reached, r)
			}
		}
	})
}

func TestANewGenerationRestartsRevisionsButNotEpochs(t *testing.T) {
	r, barriers := routes{}, make(latest, 1)
	table := newTable(r, nil, barriers.set, quietMeter())
	table.receive(claim("a", 900, 0, 7))
	u := claim("b", 3, 0, 1)
	u.Barrier, u.Stage = true, fleet.Restoring
	table.receive(u)

	want := store.Revision{Generation: "b", Number: 3}
	if reached := <-barriers; reached != want || r[0].Epoch != 7 {
		t.Errorf("reached %v with %v", reached, r)
	}
	if at := table.position(); at.Revision != want || at.stage != fleet.Restoring {
		t.Errorf("it is at %+v", at)
	}
}

func TestABarrierWaitsForTheMembersToBeRememberedAndAClaimDoesNot(t *testing.T) {
	r, barriers := routes{}, make(latest, 1)
	table := newTable(r, nil, barriers.set, quietMeter())
	members, later := store.Update{Generation: "a", Revision: 1, MembersChanged: true}, claim("a", 2, 0, 7)
	later.Barrier = true
	table.receive(members)
	if table.receive(later); len(barriers) > 0 || r[0].Epoch != 7 {
		t.Fatalf("it has passed %d barriers, with %v", len(barriers), r)
	}
	if table.release(members); len(barriers) == 0 || (<-barriers).Number != 2 {
		t.Error("it never passes the barrier")
	}
}

func TestAClosedTablePassesNoBarrier(t *testing.T) {
	barriers := make(latest, 1)
	table := newTable(routes{}, nil, barriers.set, quietMeter())
	table.close()
	table.receive(store.Update{Revision: 1, Barrier: true})
	if len(barriers) > 0 {
		t.Error("it reached the barrier")
	}
}
