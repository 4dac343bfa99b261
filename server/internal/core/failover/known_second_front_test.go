package failover_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The last thing that the second front reported was the loss of the first. It does not say that it has lost this one.
func TestAMarkDoesNotWaitForTheReportOfTheSecondFrontToGoOff(t *testing.T) {
	bug := testkit.KnownBug(t, "F3t")
	h := failover.Hearing{Report: failover.Report{Silent: []steering.Peer{gw(1)}}, JustLost: []string{"first", "second"}}
	e := failover.Evidence{Revision: 1, Fronts: map[string]*failover.Report{"self": &h.Report, "first": nil, "second": {Lost: []string{"first"}}}}
	if len(failover.Verdicts(gateways(3).Gateways, h, e)) == 0 {
		bug.Errorf("the gateway is not marked as unheard")
	}
	if e.Fronts["second"].Lost = nil; len(failover.Verdicts(gateways(3).Gateways, h, e)) == 0 {
		t.Error("nor is it marked if that front had lost none")
	}
}
