package placement_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestOnlyTheLivingResumeWithACopyOfTheirRoutesAndOnlyAFreshOne(t *testing.T) {
	c := newCensus(3)
	c.Holdings[0].WithStragglers = []steering.Bucket{1}
	routes := map[steering.Bucket]steering.Route{}
	if c.MayResumeWith(gw(1), routes) {
		t.Error("a copy that lacks a stored claim is believed")
	}
	for _, claim := range c.Holdings[0].Claims {
		routes[claim.Bucket] = steering.Route{Kind: steering.Local, Epoch: claim.Epoch}
	}
	if !c.MayResumeWith(gw(1), routes) {
		t.Error("a holder of stragglers must join as new")
	}
	if c.gateway(1).Incarnation = fleet.Missing; !c.MayResumeWith(gw(1), routes) {
		t.Error("one that the store has lost must join as new")
	}
	if c.gateway(1).Life = "dying"; c.MayResumeWith(gw(1), routes) {
		t.Error("a dying gateway may resume")
	}
}
