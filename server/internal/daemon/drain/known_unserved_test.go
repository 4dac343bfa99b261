package drain

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

func TestAHostThatIsGoingDownGivesNoBucketToATargetThatLacksAService(t *testing.T) {
	bug := testkit.KnownBug(t, "V37")
	op, s := &Operation{}, survey{targets: []placement.Target{{Fitness: handoff.Fitness{Unserved: 1}}}}
	op.goingDown.Store(true)
	if op.dropPartial(&s); len(s.targets) > 0 {
		bug.Errorf("it is still a target")
	}
}
