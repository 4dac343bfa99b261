package roll_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

// The hook stands for one that has told another machine to cut gw1's power later, so that no shutdown will drain it.

func TestARollThatIsNotToldOfARebootLeavesItsHostEmptyForIt(t *testing.T) {
	r := start(t, "true")
	bug := testkit.KnownBug(t, "V15")
	r.sayNothingOfReboots(false)
	if _, err := r.run(); r.state("gw1") == "serving" {
		bug.Errorf("gw1 serves before its reboot, and the roll ended with: %v", err)
	}
}
