package sim

import "testing"

func stopsAnAgent(w *weather) { w.stopsAnAgent = true }

func TestSkippedGatewaysBesideAStoppedAgent(t *testing.T) {
	total := runManyWith(t, Options{theme: stopsAnAgent}, skippedSeeds+*firstSeed, *schedules/20)
	if !t.Failed() && total[Skips] == 0 {
		t.Errorf("no %s", Skips)
	}
}
