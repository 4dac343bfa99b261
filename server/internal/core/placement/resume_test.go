package placement_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestWhoMayResumeWithoutItsGate(t *testing.T) {
	for name, test := range map[string]struct {
		events func(*census)
		want   bool
	}{
		"one at rest":           {func(*census) {}, true},
		"one with a successor":  {func(c *census) { c.silence(1); c.claim(2, 6) }, true},
		"a dying one":           {func(c *census) { c.gateway(1).Life = "dying" }, false},
		"one that was replaced": {func(c *census) { c.gateway(1).Incarnation++ }, false},
		"one in a wiped store":  {func(c *census) { c.Adopting = true }, false},
		"one with no bucket":    {func(c *census) { c.Holdings = nil }, false},
		"a source":              {func(c *census) { c.intend(2) }, false},
		"a straggler's holder":  {func(c *census) { c.Holdings[0].WithStragglers = []steering.Bucket{1} }, false},
		"a straggler's owner":   {func(c *census) { c.holdStragglers(2) }, false},
		"a commit's target":     {func(c *census) { c.Members.Commits = []steering.Commit{{Target: gw(1)}} }, false},
		"a target": {func(c *census) {
			c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(2), Intents: []steering.Intent{{Claim: steering.Claim{Bucket: 1, Epoch: 2}, Target: gw(1)}}})
		}, false},
	} {
		c := newCensus(3)
		if test.events(c); c.MayResume(gw(1)) != test.want {
			t.Errorf("%s: want %v", name, test.want)
		}
	}
}
