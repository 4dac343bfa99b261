package admin_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestAZonesDrainOutlivesABootAndTheLossOfTheStore(t *testing.T) {
	f, c := startIdle(t)
	shutDown(t, c, func() {})
	f.Gateways[0].StopAgent()
	_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{Zone: "zone1"}, ignore)
	check(t, err)
	later := f.Join() // once gw2 knows of this one, it has seen all that the drain wrote
	f.Eventually(func() error {
		if !f.Gateways[1].TakesTunnelFrom(later.Addr) {
			return errors.New("gw2 has not caught up")
		}
		return nil
	})
	f.Store.Wipe()
	if reboot(f); bootUndrains(t, c) {
		t.Error("the boot undid an operator's drain")
	}
}

// The agents are stopped throughout, so that none sees a step but by what it has pinned, or has on its disk.
func TestNoOrderOfWipeRestoreAndRebootUndoesADrain(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{
		"restore start", "restore reboot", "wipe start restore reboot", "restore reboot restore reboot",
		"restore reboot wipe start", "reboot restore reboot", "reboot wipe start restore start",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			f, backup := agenttest.Start(t, 2), t.TempDir()
			f.Store.Stop()
			check(t, os.CopyFS(backup, os.DirFS(f.Store.Dir)))
			f.Store.Start()
			f.Eventually(func() error { return f.Admin().Drain(t.Context(), "gw1", 0, ignore) })
			for step := range strings.FieldsSeq(steps) {
				for _, g := range f.Gateways {
					g.StopAgent()
				}
				switch step {
				case "wipe":
					f.Store.Wipe()
				case "restore":
					f.Store.ReplaceDisk(backup)
				case "start":
					expectDrainedAfter(t, f, (*agenttest.Gateway).StartAgent)
				case "reboot":
					expectDrainedAfter(t, f, (*agenttest.Gateway).Boot)
				}
			}
		})
	}
}

func expectDrainedAfter(t *testing.T, f *agenttest.Fleet, start func(*agenttest.Gateway)) {
	t.Helper()
	for _, g := range f.Gateways {
		start(g)
	}
	for _, g := range f.Gateways {
		g.AwaitReady()
	}
	c := f.NewAdmin() // the old one would notice a backup itself
	f.Eventually(func() error {
		m, err := c.Members(t.Context())
		if err == nil && (len(m.Gateways) != 2 || len(m.Missing()) > 0) {
			return fmt.Errorf("not all are back: %+v", m.Gateways)
		} else if err == nil && (m.Gateways[0].Mode != fleet.Drained || m.Gateways[1].Mode != fleet.Serving) {
			t.Fatalf("gw1 must be drained, and gw2 serving: %+v", m.Gateways)
		}
		return err
	})
}

// That is what a member of the store does with data that it has set aside.
func TestADrainOutlivesARebootOfAllAndAStoreThatIsRestoredFromOldData(t *testing.T) {
	t.Parallel()
	f := agenttest.Start(t, 2)
	old, s := store.Memory{Generation: "lost"}, f.Admin().Store()
	var err error
	old.Layout, err = s.Layout(t.Context())
	check(t, err)
	old.Members, err = s.Members(t.Context())
	check(t, err)
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	for _, g := range f.Gateways {
		g.StopAgent()
	}
	f.Store.Wipe()
	f.Eventually(func() error { _, err := s.Remind(t.Context(), old, func() steering.Epoch { return 0 }); return err })
	expectDrainedAfter(t, f, (*agenttest.Gateway).Boot)
}

func TestADrainOutlivesEveryDiskGoingBack(t *testing.T) {
	f, c := startIdle(t)
	bug := testkit.KnownBug(t, "V52")
	backup := t.TempDir()
	f.Store.Stop()
	check(t, os.CopyFS(backup, os.DirFS(f.Store.Dir)))
	f.Store.Start()
	f.Eventually(func() error { return c.Drain(t.Context(), "gw1", 0, ignore) })
	for _, g := range f.Gateways {
		g.StopAgent()
		g.Disk = t.TempDir()
	}
	f.Store.ReplaceDisk(backup)
	f.Gateways[0].Boot()
	f.Gateways[0].AwaitReady()
	g, err := f.NewAdmin().Gateway(t.Context(), "gw1")
	if check(t, err); g.State == "serving" {
		bug.Errorf("the backup stands")
	}
}
