package admin_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestADrainThatIsOutOfTimePutsItsFrontBackAndDoesNotWaitForIt(t *testing.T) {
	_, c := startIdle(t)
	check(t, c.Store().AddFront(t.Context(), fleet.Front{Name: "front1", Addr: netip.MustParseAddr("127.0.0.1"), Mode: fleet.Drained}))
	check(t, admin.UndrainFrontBy(c, t.Context(), "front1", time.Now())) // it has no daemon, so a wait would fail
	m, err := c.Members(t.Context())
	check(t, err)
	if f, _ := m.FrontNamed("front1"); f.Mode != fleet.Serving {
		t.Errorf("it is %s", f.Mode)
	}
}
