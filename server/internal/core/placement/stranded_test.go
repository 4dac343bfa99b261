package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (c *census) stopSecondAgent() {
	c.Present = slices.DeleteFunc(c.Present, func(name string) bool { return name == "gw2" })
}

func TestASourceTakesBackOnlyWhatABypassedGatewayHasStranded(t *testing.T) {
	committed := func(c *census) { c.commit(2); c.stopSecondAgent() }
	moved := func(c *census) { c.claim(2, 6); c.stopSecondAgent() }
	for name, test := range map[string]struct {
		arrange func(*census)
		want    string
	}{
		"its target has an agent":        {func(c *census) { c.commit(2) }, "[] []"},
		"its target has none":            {committed, "[] [gw2]"},
		"and is bypassed":                {func(c *census) { committed(c); c.bypass(2) }, "[{0 7}] []"},
		"but may still reset":            {func(c *census) { committed(c); c.bypass(2); c.silenced = nil }, "[] []"},
		"nobody else could take it":      {func(c *census) { committed(c); c.gateway(3).Mode = fleet.Drained }, "[] []"},
		"the store is being restored":    {func(c *census) { committed(c); c.Adopting = true }, "[] []"},
		"its target will be succeeded":   {func(c *census) { committed(c); c.silence(2) }, "[] []"},
		"the commit is not stored":       {func(c *census) { c.intend(2); c.stopSecondAgent() }, "[] []"},
		"its stragglers' owner has none": {moved, "[] [gw2]"},
		"and that one is bypassed":       {func(c *census) { moved(c); c.bypass(2) }, "[{0 7}] []"},
	} {
		c := newCensus(3)
		test.arrange(c)
		claims, absent := c.Rescue(c.Ownerships(1), c.silenced, gw(1), []steering.Bucket{0})
		var names []string
		for _, g := range absent {
			names = append(names, g.Name)
		}
		if got := fmt.Sprint(claims, names); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}

func TestADeadSourcesCommitIsKeptWhileItsTargetLives(t *testing.T) {
	c := newCensus(3)
	c.Holdings[0].Commits = []steering.Commit{{Target: gw(2), ID: 7}}
	c.kill(1)
	c.claim(3, 7)
	if got := c.Settled(c.Ownerships(1)); len(got) > 0 {
		t.Errorf("settled %v", got)
	}
	if c.kill(2); len(c.Settled(c.Ownerships(1))) != 1 {
		t.Error("it is kept for the dead")
	}
}

func TestABucketThatItsOwnerWasMovingOnIsTakenByOneGateway(t *testing.T) {
	bypassed := func(c *census) { c.bypass(2) }
	stopThirdAgent := func(c *census) { c.bypass(2); c.Present = []string{"gw1", "gw4"} }
	for name, test := range map[string]struct {
		arrange func(*census)
		want    string // the source's claims, whom it bypasses, and the third gateway's claims
	}{
		"its owner must be bypassed first": {func(*census) {}, "[] [gw2] []"},
		"and may still reset":              {func(c *census) { c.bypass(2); c.silenced = nil }, "[] [] []"},
		"the third gateway may have it":    {bypassed, "[] [] [{0 8}]"},
		"no straggler waits for it":        {func(c *census) { c.bypass(2); c.Holdings[2].WithStragglers = nil }, "[] [] []"},
		"the store is being restored":      {func(c *census) { c.bypass(2); c.Adopting = true }, "[] [] []"},
		"the third is drained":             {func(c *census) { c.bypass(2); c.gateway(3).Mode = fleet.Drained }, "[{0 8}] [] []"},
		"the third is dead":                {func(c *census) { stopThirdAgent(c); c.kill(3) }, "[{0 8}] [] []"},
		"the third has no agent":           {stopThirdAgent, "[] [gw3] []"},
		"and is bypassed too":              {func(c *census) { stopThirdAgent(c); c.bypass(3) }, "[{0 8}] [] []"},
	} {
		c := newCensus(4)
		c.claim(2, 6)
		c.Holdings[1].Intents = []steering.Intent{{Claim: steering.Claim{Epoch: 7}, Target: gw(3)}}
		c.holdStragglers(1)
		c.stopSecondAgent()
		test.arrange(c)
		claims, absent := c.Rescue(c.Ownerships(1), c.silenced, gw(1), []steering.Bucket{0})
		var names []string
		for _, g := range absent {
			names = append(names, g.Name)
		}
		var thirds []steering.Claim
		for _, o := range c.Intercept(c.Ownerships(1), c.silenced) {
			if o.Peer != gw(3) {
				t.Errorf("%s: a bystander took %v", name, o)
			} else if slices.Contains(c.Present, "gw3") {
				thirds = append(thirds, o.Claim)
			}
		}
		if got := fmt.Sprint(claims, names, thirds); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}
