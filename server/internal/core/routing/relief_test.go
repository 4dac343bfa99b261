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
		needed bool
	}{
		"the probes reach nobody":      {nil, Relief{Announced: Preferred, Idle: time.Hour}, true},
		"they reach another":           {nil, Relief{Announced: Preferred}, false},
		"that one is leaving too":      {nil, Relief{Announced: Leaving}, true},
		"the master has every address": {both, Relief{Preferred, time.Hour, true, both}, false},
		"it lacks one":                 {both, Relief{Preferred, 0, true, both[:1]}, true},
	} {
		if why := Needed(time.Second, c.held, []Relief{c.peer}); (why != "") != c.needed {
			t.Errorf("%s: %q", name, why)
		}
	}
	if Needed(time.Second, nil, nil) == "" {
		t.Error("it left though no other front answered")
	}
}
