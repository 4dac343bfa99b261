package admin_test

import (
	"net/netip"
	"os"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

var gw1 = []netip.Addr{netip.MustParseAddr("10.0.0.1")}

// shutDown drains gw1 as its unit does. meanwhile runs once that has found it serving.
func shutDown(t *testing.T, c *admin.Client, meanwhile func()) {
	t.Helper()
	check(t, c.DrainForShutdown(t.Context(), admin.Shutdown{
		Addrs: gw1, Serving: sync.OnceFunc(meanwhile), HasClients: func([]netip.Addr) bool { return true }, Watch: ignore, Again: func(error) {},
	}))
}

func drainToPowerOff(t *testing.T, c *admin.Client, watch func(admin.Progress)) {
	t.Helper()
	_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, watch)
	check(t, err)
}

func bootUndrains(t *testing.T, c *admin.Client) bool {
	t.Helper()
	left, err := c.UndoShutdown(t.Context(), gw1, nil, ignore)
	check(t, err)
	g, err := c.Gateway(t.Context(), "gw1")
	if check(t, err); (g.State == "serving") != (len(left) == 0) {
		t.Errorf("it is %s, with the orders of %v", g.State, left)
	}
	return g.State == "serving"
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

func TestAnOperatorsDrainOutlivesALossOfTheStoreBeforeTheBootsUndrain(t *testing.T) {
	f, c := startIdle(t)
	shutDown(t, c, func() {})
	reboot(f)
	drainToPowerOff(t, c, ignore)
	f.Store.Wipe()
	boot := f.NewAdmin()
	f.Eventually(func() error { _, err := boot.UndoShutdown(t.Context(), gw1, nil, ignore); return err })
	if bootUndrains(t, boot) {
		t.Error("the boot undid an operator's drain")
	}
}

func reboot(f *agenttest.Fleet) {
	f.Gateways[0].Boot()
	f.Gateways[0].AwaitReady()
}

func TestWhatABootUndrains(t *testing.T) {
	wipe := func(f *agenttest.Fleet) { f.Gateways[0].Disk = t.TempDir() }
	breakDisk := func(f *agenttest.Fleet) { check(t, os.MkdirAll(f.Gateways[0].Disk+"/agent-orders.json.new/x", 0o700)) }
	for name, c := range map[string]struct {
		operator bool
		disk     func(*agenttest.Fleet)
		serves   bool
	}{
		"a plain reboot":                  {false, func(*agenttest.Fleet) {}, true},
		"an operator's drain":             {true, func(*agenttest.Fleet) {}, false},
		"an operator's drain, a new disk": {true, wipe, false},
		"an operator's drain, a bad disk": {true, breakDisk, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, client := startIdle(t)
			shutDown(t, client, func() {})
			c.disk(f)
			if reboot(f); c.operator {
				drainToPowerOff(t, client, ignore)
			}
			shutDown(t, client, func() {})
			if reboot(f); bootUndrains(t, client) != c.serves {
				t.Errorf("it serves: %t", !c.serves)
			}
			if check(t, client.UndrainHost(t.Context(), "gw1")); !bootUndrains(t, client) {
				t.Error("an order outlived an operator's undrain")
			}
		})
	}
}

// So it is after an upgrade from a release that kept no orders.
func TestADrainOfWhichTheDiskSaysNothingOutlivesAReboot(t *testing.T) {
	f, c := startIdle(t)
	drainToPowerOff(t, c, ignore)
	f.Gateways[0].Disk = t.TempDir()
	reboot(f)
	shutDown(t, c, func() {})
	if reboot(f); bootUndrains(t, c) {
		t.Error("the boot undid it")
	}
}

func startIdle(t *testing.T) (*agenttest.Fleet, *admin.Client) {
	t.Parallel()
	f := agenttest.StartUnhurried(t, 2)
	return f, f.Admin()
}
