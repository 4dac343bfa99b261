package sim

import (
	"maps"
	"slices"
	"testing"
)

// Clients have legs only in these schedules, which take in each of the other tests' weathers.
func TestGroups(t *testing.T) {
	total := runMany(t, GroupSeeds+*firstSeed, *schedules/3)
	for _, weather := range []uint64{wrongfulSeeds, desertedSeeds, skippedSeeds} {
		runMany(t, weather+GroupSeeds+*firstSeed, *schedules/50)
	}
	// For each thousand of TestSchedules.
	floors := Activity{Legs: 800, MovedLegs: 350, LoneLegs: 60, CrossedDials: 700, StragglingDials: 20, Collisions: 45, Transfers: 50, SuspendedSockets: 40}
	for _, what := range slices.Sorted(maps.Keys(floors)) {
		t.Logf("%12d %s, in %d more schedules", total[what], what, *schedules/3)
		if want := floors[what] * int(*schedules) / 1000; !t.Failed() && total[what] < want {
			t.Errorf("only %d %s, and %d are needed to prove anything", total[what], what, want)
		}
	}
}
