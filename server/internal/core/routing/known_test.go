package routing

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// The other front gets this one's probes. Idle clients come by a second router, which knows only this one.
func TestALeavingFrontStaysForARouterThatItDoesNotUse(t *testing.T) {
	bug := testkit.KnownBug(t, "V32")
	if Needed(time.Second, nil, []Relief{{Announced: Preferred}}, 1) == "" {
		bug.Errorf("it withdraws that router's only route")
	}
}
