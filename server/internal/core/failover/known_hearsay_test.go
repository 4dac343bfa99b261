package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAStrangersACKsPutNoDeathOff(t *testing.T) {
	bug := testkit.KnownBug(t, "S12c")
	s := newSite(t)
	s.off, s.hearsay = []int{1}, []string{"gw1"}
	if s.run(grace + 5*time.Second); s.Gateways[0].Life == fleet.Alive {
		bug.Errorf("its clients should have been reset by now, and it is not even dying")
	}
}
