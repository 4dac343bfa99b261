package routing

import (
	"testing"
	"time"
)

func TestALeavingFrontStaysUntilAnotherIsSeenToTakeOver(t *testing.T) {
	both := []string{"192.0.2.1", "192.0.2.128"}
	for name, c := range map[string]struct {
		held   []string
		peer   Relief
		asked  int
		needed bool
	}{
		"the probes reach nobody":         {nil, Relief{Announced: Preferred, Idle: time.Hour}, 1, true},
		"they reach another":              {nil, Relief{Announced: Preferred}, 1, false},
		"that one is leaving too":         {nil, Relief{Announced: Leaving}, 1, true},
		"they may reach one with no word": {nil, Relief{Announced: Preferred, Idle: time.Hour}, 2, false},
		"the master has every address":    {both, Relief{Preferred, time.Hour, true, both}, 1, false},
		"it lacks one":                    {both, Relief{Preferred, 0, true, both[:1]}, 1, true},
	} {
		if why := Needed(time.Second, c.held, []Relief{c.peer}, c.asked); (why != "") != c.needed {
			t.Errorf("%s: %q", name, why)
		}
	}
}
