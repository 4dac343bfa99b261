package balance_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
)

func TestALenderActsOnlyOnWhatLasts(t *testing.T) {
	var l balance.Lender
	for _, c := range []struct {
		second    time.Duration
		health    balance.Health
		has, lent bool
		want      balance.Step
	}{
		{100, balance.NoWorker, true, false, balance.Wait},
		{105, balance.Ailing, true, false, balance.Wait}, // a restart
		{106, balance.NoWorker, true, false, balance.Wait},
		{113, balance.NoWorker, true, false, balance.Wait},
		{114, balance.NoWorker, true, false, balance.Lend},
		{115, balance.NoWorker, false, true, balance.Wait},
		{120, balance.Well, false, true, balance.Wait},
		{121, balance.Ailing, false, true, balance.Wait},
		{130, balance.Ailing, false, true, balance.Wait},
		{131, balance.Well, false, true, balance.Wait},
		{134, balance.Well, false, true, balance.Reclaim},
		{140, balance.Well, true, false, balance.Wait},
		{200, balance.Well, true, true, balance.Forget},
		{300, balance.Leaving, true, false, balance.Lend},
		{301, balance.Leaving, false, true, balance.Wait},
		{400, balance.Lost, true, false, balance.Wait},
		{401, balance.Lost, true, false, balance.Lend},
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
		if l.Step(now, balance.Lost, true, false) == balance.Lend {
			searches += gateways
			l.FoundNone(now, gateways)
		}
	}
	if searches < 2*gateways || searches > gateways+20*60 {
		t.Errorf("the fleet made %d searches in a minute", searches)
	}
}
