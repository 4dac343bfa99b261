package agent

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// An operator sees the agent's counters and the datapath's in one list.
func TestNoTwoCountersDifferOnlyInWordOrder(t *testing.T) {
	ofTheDatapath, err := datapath.CounterNames()
	if err != nil || len(ofTheDatapath) == 0 {
		t.Fatalf("the datapath has the counters %q: %v", ofTheDatapath, err)
	}
	ours := map[string]uint64{}
	new(counters).report(ours, handoff.Dropped{}, 0)
	for _, name := range ofTheDatapath {
		if _, clash := ours[name]; clash {
			t.Errorf("the agent's %s hides the datapath's", name)
		}
	}

	byWords := map[string]string{}
	for _, name := range slices.AppendSeq(ofTheDatapath, maps.Keys(ours)) {
		words := strings.Split(name, "_")
		for i := range words {
			words[i] = strings.TrimSuffix(words[i], "s")
		}
		slices.Sort(words)
		key := strings.Join(words, " ")
		if other, seen := byWords[key]; seen && other != name {
			t.Errorf("%s and %s have the same words", name, other)
		}
		byWords[key] = name
	}
}

func TestEveryCounterHasANameOfItsOwn(t *testing.T) {
	for which, name := range counterNames {
		if name == "" || slices.Index(counterNames[:], name) != which {
			t.Errorf("counter %d is named %q", which, name)
		}
	}
}
