package balance_test

import "testing"

func TestAPlanLeavesCountsEvenAndThenHasNothingToDo(t *testing.T) {
	for name, test := range map[string]struct {
		upset     func(*world)
		mostMoved int     // of about 6,000 on each gateway
		hottest   float64 // afterwards
	}{
		"an empty gateway": {func(w *world) { w.hosts[0].buckets = nil }, 6000, 1.1},
		"no traffic":       {func(w *world) { w.hosts[0].buckets, w.surge = nil, 0 }, 6000, 1.1},
		"busy buckets":     {func(w *world) { w.hosts[0].heat(20, 20) }, 1200, 1.2},
		"all of them busy": {func(w *world) { w.hosts[0].heat(bucketsEach, 3) }, 12000, 1.2},
		"an elephant":      {func(w *world) { w.hosts[0].heat(1, 5*bucketsEach) }, 0, 10},
	} {
		t.Run(name, func(t *testing.T) {
			inFleets(t, func(t *testing.T, w *world) {
				w.rebalance()
				test.upset(w)
				moved := w.rebalance()
				if c := w.conns(); moved > test.mostMoved || c.least < 0.96 || c.most > 1.04 || w.traffic().most > test.hottest {
					t.Errorf("%d moved, leaving counts at %.2f and traffic at %.2f", moved, c, w.traffic())
				}
				if moved := w.rebalance(); moved > 0 {
					t.Errorf("%d moved the second time", moved)
				}
			})
		})
	}
}
