package admin

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAGatewayThatInitNamedByMistakeCanBeRemoved(t *testing.T) {
	bug := testkit.KnownBug(t, "O25")
	g := fleet.Gateway{Name: "typo", Mode: fleet.Serving, Life: fleet.Alive}
	g.Incarnation = fleet.NeverBooted
	if err := new(Client).stepToRemoval(t.Context(), g, nil); errors.As(err, new(refusal)) {
		bug.Errorf("it is refused for good: %v", err)
	}
}
