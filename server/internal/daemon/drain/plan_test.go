package drain

import (
	"math"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestHandoffsGoRoundTheWorkersAndAreFilledUp(t *testing.T) {
	var loads []steering.Load
	for b := range steering.Bucket(9) {
		loads = append(loads, steering.Load{Bucket: b, Conns: grain - 1, Worker: uint64(b % 3)})
	}
	var got [][]steering.Bucket
	for plan := newPlan(placement.Spread(loads, targets[:1], grain)); plan.remains(); {
		share := plan.next(anyShare)
		b, pieces := share.join(2*grain, math.MaxInt)
		share.take(pieces)
		got = append(got, b.Buckets)
	}
	if want := [][]steering.Bucket{{0, 3}, {1, 4}, {2, 5}, {6, 7}, {8}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFloodMakesHandoffsSmaller(t *testing.T) {
	const each = 100
	loads := make([]steering.Load, 1000)
	for i := range loads {
		loads[i] = steering.Load{Bucket: steering.Bucket(i), Strays: each}
	}
	joined, _ := newPlan(placement.Spread(loads, []placement.Target{{}}, grain)).next(anyShare).join(pace.Batch, math.MaxInt)
	if routes := len(joined.Buckets) * each; routes > 1500 {
		t.Errorf("one handoff has %d routes to write", routes)
	}
}

func TestEndedConnectionsMakeHandoffsSmaller(t *testing.T) {
	const each = 100
	batches := placement.Spread(slices.Repeat([]steering.Load{{Ended: each}}, 1000), []placement.Target{{}}, grain)
	if joined, _ := newPlan(batches).next(anyShare).join(pace.Batch, math.MaxInt); len(joined.Buckets)*each > pace.Batch*steering.WritesPerConn {
		t.Errorf("one handoff has %d buckets", len(joined.Buckets))
	}
}
