package balance_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

func TestALenderActsOnlyOnWhatLasts(t *testing.T) {
	var l balance.Lender
	for _, c := range []struct {
		second    time.Duration
		health    handoff.Health
		has, lent bool
		want      balance.Step
	}{
		{100, handoff.NoWorker, true, false, balance.Wait},
		{105, handoff.Ailing, true, false, balance.Wait}, // a restart
		{106, handoff.NoWorker, true, false, balance.Wait},
		{113, handoff.NoWorker, true, false, balance.Wait},
		{114, handoff.NoWorker, true, false, balance.Lend},
		{115, handoff.NoWorker, false, true, balance.Wait},
		{120, handoff.Well, false, true, balance.Wait},
		{121, handoff.Ailing, false, true, balance.Wait},
		{130, handoff.Ailing, false, true, balance.Wait},
		{131, handoff.Well, false, true, balance.Wait},
		{134, handoff.Well, false, true, balance.Reclaim},
		{140, handoff.Well, true, false, balance.Wait},
		{200, handoff.Well, true, true, balance.Forget},
		{300, handoff.Leaving, true, false, balance.Lend},
		{301, handoff.Leaving, false, true, balance.Wait},
		{400, handoff.Lost, true, false, balance.Wait},
		{401, handoff.Lost, true, false, balance.Lend},
	} {
		if got := l.Step(c.second*time.Second, c.health, c.has, c.lent); got != c.want {
			t.Errorf("at %+v it said %d", c, got)
		}
	}
}

func TestALargeFleetWithNoWorkersSearchesNoMoreOftenThanASmallOne(t *testing.T) {
	const gateways = 500
	var l balance.Lender
	searches := 0
	for now := time.Duration(0); now < time.Minute; now += time.Second / 2 {
		if l.Step(now, handoff.Lost, true, false) == balance.Lend {
			searches += gateways
			l.FoundNone(now, gateways)
		}
	}
	if searches < 2*gateways || searches > gateways+20*60 {
		t.Errorf("the fleet made %d searches in a minute", searches)
	}
}

// moves follows a gateway for an hour, and counts its loans and reclaims. Each func says how things are at a time.
func moves(health func(time.Duration) handoff.Health, othersServe func(time.Duration) bool) (times []time.Duration) {
	var l balance.Lender
	for now, has := time.Second, true; now < time.Hour; now += time.Second / 2 {
		switch step := l.Step(now, health(now), has, !has); {
		case step == balance.Lend && !othersServe(now):
			l.FoundNone(now, 2)
		case step == balance.Lend && l.Found(now), step == balance.Reclaim:
			has, times = !has, append(times, now)
		}
	}
	return times
}

func always(time.Duration) bool { return true }

// flapping fails for the first half of each period.
func flapping(period time.Duration) func(time.Duration) handoff.Health {
	return func(now time.Duration) handoff.Health {
		if now%period < period/2 {
			return handoff.Failing
		}
		return handoff.Well
	}
}

func TestAGatewayWhoseWorkersStayHungOrFullGivesUpItsNewClients(t *testing.T) {
	for _, h := range []handoff.Health{handoff.Failing, handoff.Full, handoff.Lacking} {
		if at := moves(func(time.Duration) handoff.Health { return h }, always); len(at) != 1 || at[0] < 9*time.Second || at[0] > balance.LentWithin {
			t.Errorf("in state %d it lent at %v", h, at)
		}
	}
}

func TestAFaultThatAllShareMovesNothing(t *testing.T) {
	for period := time.Second; period < 2*time.Minute; period += time.Second {
		for _, skew := range []time.Duration{-3 * time.Second, -time.Second, time.Second, 3 * time.Second} {
			health := flapping(period)
			if at := moves(health, func(now time.Duration) bool { return health(now+10*period+skew) == handoff.Well }); len(at) > 0 {
				t.Fatalf("with a period of %v, and the others %v ahead, it moved at %v", period, skew, at)
			}
		}
	}
}

func TestAGatewayThatKeepsFailingStopsTakingItsBucketsBack(t *testing.T) {
	if at := moves(flapping(time.Minute), always); len(at) != 5 {
		t.Errorf("it moved at %v, want three loans and two reclaims", at)
	}
}

func TestAGatewayAsksForItsBucketsForAsLongAsItIsRefusedForAPort(t *testing.T) {
	var l balance.Lender
	for now := time.Second; now < time.Hour; now += time.Second {
		if step := l.Step(now, handoff.Well, false, true); step == balance.Forget {
			t.Fatalf("it gave up after %v", now)
		} else if step == balance.Reclaim {
			l.Refused(now)
		}
	}
}
