package sim

import "testing"

// A real gate has half a million routes for flows. These have a few, and fewer than they have clients.
func TestFullMaps(t *testing.T) {
	const floor = 10 // for each thousand of TestSchedules
	total := runMany(t, crowdedSeeds+*firstSeed, *schedules/4)
	for _, weather := range []uint64{GroupSeeds, wrongfulSeeds, desertedSeeds, skippedSeeds} {
		total[PartedCessions] += runMany(t, weather+crowdedSeeds+*firstSeed, *schedules/40)[PartedCessions]
	}
	t.Logf("%12d %s", total[PartedCessions], PartedCessions)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[PartedCessions] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[PartedCessions], PartedCessions, want)
	}
}

// A gateway that cedes in parts gets room from its successors, so it must do without when none is left.
func TestSoleSurvivors(t *testing.T) {
	const floor = 5 // for each thousand of TestSchedules
	runMany(t, survivorSeeds+*firstSeed, *schedules/40)
	runMany(t, survivorSeeds+crowdedSeeds+GroupSeeds+*firstSeed, *schedules/40)
	total := runMany(t, survivorSeeds+crowdedSeeds+*firstSeed, *schedules/20)
	t.Logf("%12d %s", total[PartedCessions], PartedCessions)
	if want := floor * int(*schedules) / 1000; !t.Failed() && total[PartedCessions] < want {
		t.Errorf("only %d %s, and %d are needed to prove anything", total[PartedCessions], PartedCessions, want)
	}
}

// With less room than one bucket needs, the fleet may never come to rest. It must still lose nobody.
func TestTinyMaps(t *testing.T) {
	for _, seeds := range []uint64{0, GroupSeeds} {
		runManyWith(t, Options{theme: func(w *weather) { w.tight = true }}, seeds+crowdedSeeds+*firstSeed, *schedules/20)
	}
}
