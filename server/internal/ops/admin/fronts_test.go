package admin_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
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

func TestAFrontsDrainOutlastsTheChangesToOtherFronts(t *testing.T) {
	_, c := startIdle(t)
	add := func(n byte) error {
		return c.Store().AddFront(t.Context(), fleet.Front{Name: "front" + string('0'+n), Addr: netip.AddrFrom4([4]byte{127, 0, 0, n}), Mode: fleet.Serving})
	}
	check(t, add(1))
	fronts := byte(1)
	// With no patience, each lost race is the last try.
	check(t, admin.ChangeFront(c, t.Context(), "front1", 0, func(ctx context.Context, f fleet.Front, all store.Fronts) error {
		if fronts < 4 {
			fronts++
			check(t, add(fronts))
		}
		f.Mode = fleet.Draining
		return all.Put(ctx, f)
	}))
	m, err := c.Members(t.Context())
	check(t, err)
	if f, _ := m.FrontNamed("front1"); f.Mode != fleet.Draining {
		t.Errorf("it is %s", f.Mode)
	}
}
