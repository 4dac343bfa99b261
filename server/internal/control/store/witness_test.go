package store_test

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestASignThatAnybodyCanForgeCountsOnlyForAGatewayWithNoWitness(t *testing.T) {
	for name, c := range map[string]struct {
		said    []bool
		reboots uint64
		counts  bool
	}{
		"of 0.1.0":               {nil, 0, true},
		"with a witness":         {[]bool{false, true, true}, 0, false},
		"whose witnesses left":   {[]bool{true, false}, 0, true},
		"that booted into 0.1.0": {[]bool{true}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			e, gw1, _ := startFleet(t)
			g := gw1.Gateway
			for _, can := range c.said {
				e.check(e.SetWitnessed(e.ctx, g, can))
			}
			g.Incarnation += c.reboots
			e.check(e.SeemsToServe(e.ctx, g))
			evidence, err := e.Evidence(e.ctx, g)
			if e.check(err); slices.Contains(evidence.Present, g.Name) != c.counts {
				t.Errorf("present are %v", evidence.Present)
			}
		})
	}
}

func TestAStrangerCannotSpeakForAGatewayWithNoWitness(t *testing.T) {
	e, gw1, _ := startFleet(t)
	bug := testkit.KnownBug(t, "S12b")
	e.check(e.SeemsToServe(e.ctx, gw1.Gateway))
	evidence, err := e.Evidence(e.ctx, gw1.Gateway)
	if e.check(err); len(evidence.Present) > 0 {
		bug.Errorf("acknowledgements that anybody can send keep it from being declared dead")
	}
}
