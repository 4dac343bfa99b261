package admin_test

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestADiskFromAnEarlierShutdownUndoesNoOperatorsDrain(t *testing.T) {
	f, c := startIdle(t)
	g, snapshot := f.Gateways[0], t.TempDir()
	shutDown(t, c, func() {})
	g.StopAgent()
	check(t, os.CopyFS(snapshot, os.DirFS(g.Disk)))
	if reboot(f); !bootUndrains(t, c) {
		t.Fatal("a plain reboot left it drained")
	}
	drainToPowerOff(t, c, ignore)
	g.Disk = snapshot
	defer g.StopAgent() // before that is removed
	if reboot(f); bootUndrains(t, c) {
		t.Error("the boot undid an operator's drain")
	}
}

func TestADiskFromEarlierInTheSameBootUndoesNoOperatorsDrain(t *testing.T) {
	f, c := startIdle(t)
	g, snapshot := f.Gateways[0], t.TempDir()
	shutDown(t, c, func() {})
	g.StopAgent()
	check(t, os.CopyFS(snapshot, os.DirFS(g.Disk)))
	spare := t.TempDir()
	check(t, os.CopyFS(spare, os.DirFS(snapshot)))
	g.StartAgent()
	drainToPowerOff(t, c, ignore)
	g.Disk = snapshot
	defer g.StopAgent() // before that is removed
	if reboot(f); bootUndrains(t, c) {
		t.Fatal("the boot undid an operator's drain")
	}

	g.StopAgent()
	check(t, os.RemoveAll(snapshot))
	check(t, os.CopyFS(snapshot, os.DirFS(spare)))
	if reboot(f); bootUndrains(t, c) {
		t.Error("that snapshot undid it the second time")
	}
}

func TestADrainThatLosesTheStoreSucceedsOnlyIfThatHasItsOrder(t *testing.T) {
	f, c := startIdle(t)
	var heal func()
	loseStore := sync.OnceFunc(func() { heal = f.CutOperatorsFromStore() })
	_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, func(admin.Progress) { loseStore() })
	heal()
	if err != nil && !strings.Contains(err.Error(), "has not kept your order") {
		t.Fatal(err)
	}
	var kept bool
	f.Eventually(func() (err error) { kept, err = c.Store().MissedOrder(t.Context(), gw1[0]); return err })
	if err == nil && !kept {
		t.Error("it succeeded, and only the host's disk has its order")
	}
}

func TestADrainsOrderIsStoredBeforeItsEnd(t *testing.T) {
	f, c := startIdle(t)
	g, done := f.Gateways[0], make(chan error)
	g.Connect(1)
	g.Worker().Pin()
	go func() { _, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, ignore); done <- err }()
	f.Eventually(func() error {
		if kept, err := c.Store().MissedOrder(t.Context(), gw1[0]); !kept {
			return errors.Join(errors.New("the store lacks the order"), err)
		}
		return nil
	})
	g.Worker().CloseOne()
	check(t, <-done)
}
