package admin_test

import (
	"net/netip"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// shutDown drains gw1 as its unit does. meanwhile runs once that has read the members.
func shutDown(t *testing.T, c *admin.Client, meanwhile func()) {
	t.Helper()
	meanwhile = sync.OnceFunc(meanwhile)
	check(t, c.DrainForShutdown(t.Context(), admin.Shutdown{
		Name:    func(fleet.Members) string { meanwhile(); return "gw1" },
		Serving: func() {}, HasClients: func([]netip.Addr) bool { return true }, Watch: ignore, Again: func(error) {},
	}))
}

func drainToPowerOff(t *testing.T, c *admin.Client, watch func(admin.Progress)) {
	t.Helper()
	_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, watch)
	check(t, err)
}

func bootUndrains(t *testing.T, c *admin.Client) bool {
	t.Helper()
	undone, err := c.UndoShutdown(t.Context(), "gw1")
	check(t, err)
	return undone
}

func TestABootSparesADrainDuringWhichTheShutdownBegan(t *testing.T) {
	_, c := startIdle(t)
	drainToPowerOff(t, c, func(p admin.Progress) {
		// This fleet has no fronts. The undrain has the gateway serve in mid-drain, as it does while its front withdraws.
		if p.Phase == admin.Done {
			check(t, c.Undrain(t.Context(), "gw1"))
			shutDown(t, c, func() {})
		}
	})
	if bootUndrains(t, c) {
		t.Error("the boot undid an operator's drain")
	}
}

func TestABootSparesADetachedDrainDuringWhichTheShutdownBegan(t *testing.T) {
	_, c := startIdle(t)
	shutdown := sync.OnceFunc(func() {
		drainToPowerOff(t, c, ignore)
		check(t, c.Undrain(t.Context(), "gw1")) // as above
		shutDown(t, c, func() {})
	})
	check(t, c.StartHostDrain(t.Context(), "gw1", admin.DrainOptions{}, func(admin.Progress) { shutdown() }))
	if bootUndrains(t, c) {
		t.Error("the boot undid an operator's drain")
	}
}

func TestABootSparesADrainThatOvertookTheShutdown(t *testing.T) {
	_, c := startIdle(t)
	shutDown(t, c, func() { drainToPowerOff(t, c, ignore) })
	if bootUndrains(t, c) {
		t.Error("the boot undid an operator's drain")
	}

	check(t, c.UndrainHost(t.Context(), "gw1"))
	shutDown(t, c, func() {})
	if !bootUndrains(t, c) {
		t.Error("an earlier order outlived the next shutdown")
	}
}

func startIdle(t *testing.T) (*agenttest.Fleet, *admin.Client) {
	t.Parallel()
	f := agenttest.StartUnhurried(t, 2)
	return f, f.Admin()
}
