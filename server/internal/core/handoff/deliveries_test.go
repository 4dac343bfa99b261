package handoff

import "testing"

func TestACrashedWorkersClientMakesProgressOnlyByTakingBytes(t *testing.T) {
	n, _ := owner()
	observe := func(left uint32) int {
		n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open, Undelivered: left}}})
		return n.Status().Deliveries
	}
	observe(10 * deliveryStep)
	if observe(9*deliveryStep-1) != 0 {
		t.Error("one that is no straggler counted")
	}
	leaveAll(n)
	if observe(9*deliveryStep-2) != 0 {
		t.Error("one byte counted")
	}
	for range 2 {
		if got := observe(8*deliveryStep - 2); got != 1 {
			t.Errorf("one step counted %d times", got)
		}
	}
}
