package admin

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAShutdownWaitsForAGatewayThatMayComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*fleet.Gateway)
		alone  bool
	}{
		"serving":                   {func(*fleet.Gateway) {}, false},
		"unheard":                   {func(g *fleet.Gateway) { g.Unheard = 9 }, false},
		"missing from a lost store": {func(g *fleet.Gateway) { g.Incarnation = fleet.Missing }, false},
		"drained":                   {func(g *fleet.Gateway) { g.Mode = fleet.Drained }, true},
		"draining":                  {func(g *fleet.Gateway) { g.Mode = fleet.Draining }, true},
		"dead":                      {func(g *fleet.Gateway) { g.Life = fleet.Dead }, true},
		"never booted":              {func(g *fleet.Gateway) { g.Incarnation = fleet.NeverBooted }, true},
	} {
		self := fleet.Gateway{Name: "gw1", Mode: fleet.Serving, Life: fleet.Alive}
		self.Incarnation = 7
		other := self
		other.Name = "gw2"
		if c.change(&other); isAlone(fleet.Members{Gateways: []fleet.Gateway{self, other}}, "gw1") != c.alone {
			t.Errorf("beside one that is %s, it is alone: %t", name, !c.alone)
		}
	}
}
