package agent_test

import (
	"fmt"
	"slices"
	"testing"
)

func TestConnectionsThatNeverMoveTakeAWorkersRoom(t *testing.T) {
	f, conns := start(t, 3)
	awaitTargets := func(want ...string) {
		t.Helper()
		f.Eventually(func() error {
			if report, err := f.Admin().DryRun(t.Context(), "gw1", nil); err != nil || !slices.Equal(slices.Sorted(slices.Values(report.Targets)), want) {
				return fmt.Errorf("the dry run: %+v, %w", report, err)
			}
			return nil
		})
	}
	full := f.Gateways[1].Worker()
	closeAll := full.FillLocally()
	awaitTargets("gw3")
	closeAll()
	awaitTargets("gw2", "gw3")

	had := bucketsOf(t, f, "gw2")
	full.FillLocally()
	awaitTargets("gw3")
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[2], conns)
	if has := bucketsOf(t, f, "gw2"); has != had {
		t.Errorf("gw2 went from %d buckets to %d", had, has)
	}
}
