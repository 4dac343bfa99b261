package drain

import (
	"slices"
	"testing"
	"time"
)

func TestWhatCountsAsABurst(t *testing.T) {
	second := func(packets uint64, connections int) (from, to reading) {
		return reading{Traffic{0, connections}, epoch}, reading{Traffic{packets, connections}, epoch.Add(time.Second)}
	}
	const quiet, loud = 120_000, 360_000
	lasting := func(seconds int, packets uint64) []uint64 { return slices.Repeat([]uint64{packets}, seconds) }
	for name, c := range map[string]struct {
		before      []uint64 // from 60,000 connections
		packets     uint64
		connections int
		want        bool
	}{
		"three times the usual":                    {lasting(20, quiet), loud, 60_000, true},
		"a little over the usual":                  {lasting(20, quiet), quiet * 5 / 4, 60_000, false},
		"a second burst, soon after the first":     {append(lasting(20, quiet), lasting(4, loud)...), loud, 60_000, true},
		"a burst that has lasted":                  {append(lasting(20, quiet), lasting(6, loud)...), loud, 60_000, false},
		"a burst after most connections have left": {lasting(20, quiet), loud / 10, 6_000, true},
		"idle clients that stir":                   {lasting(20, 10), 3_000, 60_000, false},
		"an agent that has just started":           {nil, loud, 60_000, false},
	} {
		var usual usualTraffic
		for _, packets := range c.before {
			usual.add(second(packets, 60_000))
		}
		from, to := second(c.packets, c.connections)
		if got := usual.exceededBy(from, to, leastBurst); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
