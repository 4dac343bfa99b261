package placement_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The incarnation is kept with the pins, so an agent that finds none joins as if its host had booted. But its sockets are still there.
func TestAGatewayThatLosesItsPinsKeepsItsClientsThoughItWasUnheard(t *testing.T) {
	bug := testkit.KnownBug(t, "W10b")
	c := newCensus(3)
	c.silence(1)
	holders := func() int { return len(c.Holders([]steering.Bucket{0})[0]) }
	if holders() != 1 {
		t.Fatal("its successor does not wait for it")
	}
	if c.gateway(1).Incarnation++; holders() == 0 {
		bug.Errorf("its successor asks nobody for a list, and so resets its clients")
	}
}
