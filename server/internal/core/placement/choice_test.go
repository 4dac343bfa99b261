package placement_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestSpreadGivesTheLightestNoMoreThanItHasRoomFor(t *testing.T) {
	small := placement.Target{Peer: gw(1), Fitness: handoff.Fitness{Room: 10}}
	big := placement.Target{Peer: gw(2), Conns: 1000, Fitness: handoff.Fitness{Room: 1000}}
	given := map[steering.Peer]int{}
	for _, b := range placement.Spread(loads(4, 4, 4, 4, 0, 0, 0), []placement.Target{small, big}, 5) {
		given[b.Target] += b.Weight()
	}
	if given[small.Peer] != 10 || given[big.Peer] != 13 {
		t.Errorf("the weights given were %v", given)
	}
}

func TestATargetIsPassedOverOnlyWhileThereIsABetterOne(t *testing.T) {
	ailing := placement.Target{Peer: gw(3), Fitness: handoff.Fitness{Trouble: reason.NoWorker.Because("one of its workers is hung")}}
	targets, record := []placement.Target{{Peer: gw(1)}, {Peer: gw(2)}, ailing}, placement.Record{}
	expect := func(when string, want ...int) {
		t.Helper()
		best, rest := record.Choose(targets)
		if len(best) != len(want) || len(rest) != len(targets)-len(want) || best[0].Peer != gw(want[0]) {
			t.Fatalf("%s it chose %+v, want gateways %v", when, best, want)
		}
	}
	expect("at first", 1, 2)
	record.Note(gw(1), true)
	expect("after one failure", 1, 2)
	record.Note(gw(1), true)
	expect("after two", 2)
	for range 6 {
		record.Note(gw(1), true)
		record.Note(gw(2), true)
	}
	expect("once the healthy had failed too", 3)
	record.Note(gw(1), false)
	expect("after a success", 1)
}
