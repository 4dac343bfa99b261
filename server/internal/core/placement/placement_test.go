package placement_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func gw(n int) steering.Peer {
	return steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}), Incarnation: 2}
}

func loads(conns ...int) []steering.Load {
	loads := make([]steering.Load, len(conns))
	for b, n := range conns {
		loads[b] = steering.Load{Bucket: steering.Bucket(b), Conns: n}
	}
	return loads
}

func TestSpreadPacksEveryBucketOnceWithinTheWeight(t *testing.T) {
	const weight = 10
	var got [][]steering.Bucket
	for _, b := range placement.Spread(loads(4, 4, 0, 50, 0, 0, 7), []placement.Target{{Peer: gw(1)}}, weight) {
		got = append(got, b.Buckets)
	}
	// One that is too heavy for any batch goes alone.
	if want := [][]steering.Bucket{{0, 1}, {2}, {3}, {4, 5, 6}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSpreadLevelsTheTargets(t *testing.T) {
	targets := []placement.Target{{Peer: gw(1), Conns: 1000}, {Peer: gw(2), Conns: 30, Buckets: 10}, {Peer: gw(3)}}
	given := map[steering.Peer]int{}
	for _, b := range placement.Spread(loads(slices.Repeat([]int{9}, 10)...), targets, 10) {
		given[b.Target] += b.Weight()
	}
	if given[gw(1)] != 0 || given[gw(2)] != 30 || given[gw(3)] != 70 {
		t.Errorf("gave %v, want 30 to the second and 70 to the third", given)
	}
	if targets[2].Conns != 0 {
		t.Error("the caller's targets were changed")
	}
}

func TestPickComesAsNearAsABucketAllows(t *testing.T) {
	for _, c := range []struct {
		loads       []steering.Load
		conns, want int
	}{
		{loads(5, 0, 3, 2), 10, 10},
		{loads(5, 8, 2), 7, 7},
		{loads(5, 3), 100, 8},
		{loads(5, 30, 4), 8, 9}, // one too many is nearer than three too few
		{loads(5, 30), 8, 5},
		{loads(40, 30), 1, 30}, // but something always moves
		{loads(0, 0), 1, 0},
	} {
		got := 0
		for _, l := range placement.Pick(c.loads, c.conns) {
			got += l.Conns
		}
		if got != c.want {
			t.Errorf("asked for %d of %v, got %d, want %d", c.conns, c.loads, got, c.want)
		}
	}
}

func TestDealGivesEachBucketToOneOwnerInTurn(t *testing.T) {
	owners := []steering.Peer{gw(1), gw(2), gw(3)}
	for b, ownership := range (placement.Census{Holdings: placement.Deal(8, owners)}).Ownerships(8) {
		if want := (placement.Ownership{Owner: owners[b%3], Epoch: 1}); ownership != want {
			t.Errorf("bucket %d is %v, want %v", b, ownership, want)
		}
	}
}

func TestABatchHasOneWorkersBuckets(t *testing.T) {
	all := loads(slices.Repeat([]int{1}, 9)...)
	for i := range all {
		all[i].Worker = uint64(i % 3)
	}
	var got [][]steering.Bucket
	for _, b := range placement.Spread(all, []placement.Target{{Peer: gw(1)}}, 6) {
		got = append(got, b.Buckets)
	}
	if want := [][]steering.Bucket{{0, 3, 6}, {1, 4, 7}, {2, 5, 8}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestEndedConnectionsTakeNoRoomInATargetsWorkers(t *testing.T) {
	target := placement.Target{}
	target.Room = 100
	if target.Take(placement.Batch{Conns: 10, Ended: 4000}); target.Room != 90 {
		t.Errorf("it has room for %d", target.Room)
	}
}
