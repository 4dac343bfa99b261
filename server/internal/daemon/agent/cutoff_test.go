package agent_test

import "testing"

// A drain asks each target about ten times as it ends, and a target may have far more connections than it was sent.
func TestADrainDoesNotHaveItsTargetsLookAtEverySocket(t *testing.T) {
	f, conns := start(t, 2)
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
	if n := f.Gateways[1].Worker().Listings(); n > 0 {
		t.Errorf("the target's worker was asked %d times to list its sockets", n)
	}
}
