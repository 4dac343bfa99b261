package admin_test

import (
	"os"
	"testing"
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
