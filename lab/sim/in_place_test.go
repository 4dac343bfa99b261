package sim

import "testing"

func TestQuietSocketsMoveInPlace(t *testing.T) {
	total := runMany(t, inPlaceSeeds+*firstSeed, *schedules/2)
	for what, times := range runMany(t, inPlaceSeeds+GroupSeeds+*firstSeed, *schedules/5) {
		total[what] += times
	}
	for what, times := range runManyWith(t, Options{theme: brittleLinks}, inPlaceSeeds+*firstSeed+*schedules, *schedules/5) {
		total[what] += times
	}
	for _, weather := range []uint64{wrongfulSeeds, desertedSeeds, skippedSeeds} {
		runMany(t, weather+inPlaceSeeds+*firstSeed, *schedules/50)
	}
	for what, floor := range (Activity{MovedInPlace: 1500, LentAfterAll: 25, NotUnplugged: 10}) { // for each thousand of TestSchedules
		t.Logf("%12d %s", total[what], what)
		if want := floor * int(*schedules) / 1000; !t.Failed() && total[what] < want {
			t.Errorf("only %d %s, and %d are needed to prove anything", total[what], what, want)
		}
	}
}

// These conditions are the agent's, so the mutations of the core do not reach them.
func TestEachStepInPlaceIsNeeded(t *testing.T) {
	for bug, breaks := range map[shortcut]Promise{noSecondLook: ExactlyOnce, noUnplugging: OneSender, noGivingUp: OneServer, noNote: OneServer} {
		t.Run(string(bug), func(t *testing.T) {
			seen := map[Promise]int{}
			for n := uint64(1); n <= plantedSchedules; n++ {
				seed := inPlaceSeeds + n%2*GroupSeeds + n
				_, v := Run(Options{Seed: seed, theme: brittleLinks, plant: plant{shortcut: bug}})
				if v == nil {
					continue
				} else if seen[v.Promise]++; v.Promise != breaks {
					continue
				}
				if _, unplanted := Run(Options{Seed: seed, theme: brittleLinks}); unplanted != nil {
					t.Fatalf("seed %d fails without the bug: %v", seed, unplanted)
				}
				t.Logf("seed %d: %v", seed, v)
				return
			}
			t.Errorf("%d schedules did not break %q, but %v", plantedSchedules, breaks, seen)
		})
	}
}

// brittleLinks has verdicts lost, and connections end, in the middle of handoffs.
func brittleLinks(w *weather) {
	if w.sloth == 1 && w.row == nil {
		cutLink := withWorker((*worker).loseLink)
		w.faults, w.faultGap = []func(*host){cutLink, cutLink, cutLink, killAgent}, 40*ms
		w.churn, w.slowLinks, w.restlessness, w.preemption = 0.9, 0.05, 10*ms, 0.5
	}
}
