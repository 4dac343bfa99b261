package roll_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
)

// In both, the hook stands for one that has told gw1 to reboot later, by a way that its daemon cannot see.

func TestARollThatIsNotToldOfARebootLeavesItsHostEmptyForIt(t *testing.T) {
	r := start(t, "true")
	bug := testkit.KnownBug(t, "V15")
	r.Names = []string{"gw1"}
	if _, err := r.run(); r.state("gw1") == "serving" {
		bug.Errorf("gw1 serves before its reboot, and the roll ended with: %v", err)
	}
}

func TestAResumedRollLeavesAHostEmptyForTheFarSideOfAHookThatWasEnded(t *testing.T) {
	r := start(t, waitForFile)
	bug := testkit.KnownBug(t, "V42")
	r.Names, r.HookTimeout = []string{"gw1"}, 100*time.Millisecond
	if _, err := r.run(); err == nil {
		t.Fatal("the hook did not time out")
	}
	r.touch("gw1")
	r.HookTimeout = time.Minute
	if _, err := r.run(); r.state("gw1") == "serving" {
		bug.Errorf("gw1 serves before its reboot, and the roll ended with: %v", err)
	}
}
