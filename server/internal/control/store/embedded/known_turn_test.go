package embedded

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAMemberWhoseHostHasRebootedStartsWithoutTheThird(t *testing.T) {
	bug := testkit.KnownBug(t, "V25")
	reports := map[string]report{"a": {Cluster: 1, Waiting: &record{Cluster: 1, Original: true}}, "b": {Cluster: 1}, "c": {}}
	if err := awaitTurn("a", reports, true); errors.Is(err, errSilence) {
		bug.Errorf("it waits: %v", err)
	}
}
