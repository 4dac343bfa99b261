package sim

import "testing"

func TestSkippedGatewaysBesideAStoppedAgent(t *testing.T) {
	total := runManyWith(t, Options{theme: func(w *weather) { w.stopsAnAgent = true }}, skippedSeeds+*firstSeed, *schedules/20)
	if !t.Failed() && total[Skips] == 0 {
		t.Errorf("no %s", Skips)
	}
}
