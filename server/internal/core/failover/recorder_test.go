package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
)

func TestOnlyTheFirstFrontsThatHaveReportsStoreAVerdictAtOnce(t *testing.T) {
	e := failover.Evidence{Fronts: map[string]*failover.Report{"a": nil, "b": {}, "c": {}, "d": {}, "e": {}}}
	verdicts := []failover.Verdict{{From: gateways(1).Gateways[0]}}
	for front, want := range map[string]time.Duration{"b": 0, "d": 0, "e": 2 * failover.Round} {
		var r failover.Recorder
		var waited time.Duration
		for waited < time.Minute && len(r.Due(waited, front, e, verdicts)) == 0 {
			waited += failover.Round / 2
		}
		if waited != want {
			t.Errorf("%s waited %v", front, waited)
		}
	}
}
