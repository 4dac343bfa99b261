package agent_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

const noBackend = "port 7000 reaches none of its backends"

func awaitBuckets(t *testing.T, f *agenttest.Fleet, want func(int) bool) {
	t.Helper()
	f.Eventually(func() error {
		if has := bucketsOf(t, f, "gw1"); !want(has) {
			return fmt.Errorf("%s has %d buckets", "gw1", has)
		}
		return nil
	})
}

func TestAGatewayLendsItsBucketsWhileItReachesNoBackend(t *testing.T) {
	f, conns := start(t, 2)
	had := bucketsOf(t, f, "gw1")
	f.Gateways[0].Worker().ReachBackends(false)
	awaitBuckets(t, f, func(n int) bool { return n == 0 })
	expectOn(f, f.Gateways[1], conns)

	report, err := f.Admin().DryRun(t.Context(), "gw2", nil)
	if check(t, err); len(report.Blockers) != 1 || !strings.Contains(report.Blockers[0].What, noBackend) {
		t.Errorf("the dry run: %+v", report)
	}
	f.Gateways[0].Worker().ReachBackends(true)
	awaitBuckets(t, f, func(n int) bool { return n == had })
	expectOn(f, f.Gateways[0], conns)
}

func TestAFullGatewayGivesUpSomeOfItsClients(t *testing.T) {
	f, _ := start(t, 2)
	had := bucketsOf(t, f, "gw1")
	f.Gateways[0].Worker().FillLocally()
	awaitBuckets(t, f, func(n int) bool { return n < had })
}

func TestADrainThatHasToLeaveAPortUnservedSaysSo(t *testing.T) {
	f, conns := start(t, 2)
	f.Gateways[1].Worker().ReachBackends(false)
	err := f.Admin().DrainHost(t.Context(), "gw1", admin.DrainOptions{Deadline: time.Now().Add(time.Minute)}, ignore)
	if err == nil || !strings.Contains(err.Error(), noBackend) {
		t.Errorf("the drain: %v", err)
	}
	expectOn(f, f.Gateways[1], conns)
}

func TestASlowDrainLendsAtOnceAndDoesNotEndEarly(t *testing.T) {
	f, conns := start(t, 2)
	drained := make(chan error, 1)
	go func() { drained <- f.Admin().Drain(t.Context(), "gw1", 24*time.Hour, ignore) }()
	f.Gateways[0].Worker().ReachBackends(false)
	awaitBuckets(t, f, func(n int) bool { return n == 0 })
	expectOn(f, f.Gateways[1], conns)
	select {
	case err := <-drained:
		t.Fatalf("a drain over a day has ended, with %v", err)
	case <-time.After(2 * time.Second):
	}
}

func TestADrainThatHasLentEndsInItsSecondHalf(t *testing.T) {
	f, conns := start(t, 2)
	const within = 30 * time.Second // a loan begins after 8 s
	began := time.Now()
	f.Gateways[0].Worker().ReachBackends(false)
	check(t, f.Admin().Drain(t.Context(), "gw1", within, ignore))
	if took := time.Since(began); took < within/2 {
		t.Errorf("it took %v", took)
	}
	expectOn(f, f.Gateways[1], conns)
}
