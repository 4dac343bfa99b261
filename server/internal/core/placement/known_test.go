package placement_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Its agent joins as if its host had booted. But its sockets are still there.
func TestAGatewayThatLosesItsPinsAndTheirCopyInAMoveKeepsItsClients(t *testing.T) {
	bug := testkit.KnownBug(t, "W10c")
	c := newCensus(3)
	c.silence(1)
	c.Holdings[0].WithStragglers = []steering.Bucket{1}
	holders := func() int { return len(c.Holders([]steering.Bucket{0})[0]) }
	if holders() != 1 {
		t.Fatal("its successor does not wait for it")
	}
	if !c.MayResume(gw(1)) {
		c.gateway(1).Incarnation++
	}
	if holders() == 0 {
		bug.Errorf("its successor asks nobody for a list, and so resets its clients")
	}
}
