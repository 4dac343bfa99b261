package sim

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// Each of these broke a promise once. A change to the core or the model may give a seed another course, so each cause has a test in the core too.
func TestSeedsThatHaveFailed(t *testing.T) {
	for bug, seeds := range map[string][]uint64{
		"L35h": {1729382256917279658, 576460752310469908, 576460752310572180, 576460752310576374, 576460752310743018},
		"T33":  {576460753073491573},
		"F3m":  {144115188082901415},
		"K62":  {790273659},
		"K63":  {810619959},
		"K66":  {36028797918974256},
		"M1c":  {612489549322388170},
		"K19f": {7028957, 7328412, 7348810, 7574774, 5188146770737825061},
		"K19i": {790512155},
	} {
		for _, seed := range seeds {
			if _, v := Run(Options{Seed: seed}); v != nil {
				t.Errorf("%s, -seed %d: %v", bug, seed, v)
			}
		}
	}
	if _, v := Run(Options{Seed: 1152921505426856939, theme: stopsAnAgent}); v != nil {
		t.Errorf("K64: %v", v)
	}
	for bug, seed := range map[string]uint64{"S15g": 7139358, "K19f": 913027931, "H2c": 7249479, "K19h": 770206292} {
		if _, v := Run(Options{Seed: seed, plant: plant{event: forgetCookies}}); v != nil {
			t.Errorf("%s, flood %d: %v", bug, seed, v)
		}
	}
}

// About one of these schedules in fifty shows it. A single seed would take another course with any change to the core.
func TestANewLegIsAnsweredBehindAStaleFront(t *testing.T) {
	const lasts = 12 * time.Second
	bug := testkit.KnownBug(t, "K65")
	staleFronts := func(w *weather) {
		*w = weather{
			troubles: troubles{declines: 0.4}, latency: 4 * ms, skew: 30 * ms, coarseness: 20 * ms,
			grace: rowGrace, span: lasts, sloth: 4, restlessness: time.Second, drains: 0.5, dials: 0.3,
			row: func(h *host) {
				h.strike("a filter", filter, lasts, h)
				h.strike("a filter on a front", makeFrontStale, lasts, h, h, h, h)
				h.watchStalls(h.now + lasts)
			},
		}
	}
	for n := range uint64(2000) {
		if _, v := Run(Options{Seed: GroupSeeds + n, theme: staleFronts}); v != nil && v.Promise == FailsStatic {
			bug.Errorf("schedule %d: %v", n, v)
			return
		} else if v != nil {
			t.Fatalf("schedule %d: %v", n, v)
		}
	}
}
