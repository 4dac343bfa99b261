package admin_test

import (
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

// A disk with errors turns read-only, and is writable again after the boot. What it says then is what it last saved.
func TestADrainFailsIfItsDiskStillBlamesAShutdown(t *testing.T) {
	f, c := startIdle(t)
	shutDown(t, c, func() {})
	check(t, c.UndrainHost(t.Context(), "gw1"))

	disk := f.Gateways[0].Disk
	check(t, os.Rename(disk, disk+".away"))
	check(t, os.WriteFile(disk, nil, 0o600)) // so nothing in it can be written or removed
	_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, ignore)
	expectError(t, err, "its next boot would undo")
	if g, _ := c.Gateway(t.Context(), "gw1"); g.State != "drained" {
		t.Errorf("a bad disk has left it %s", g.State)
	}
	check(t, os.Remove(disk))
	check(t, os.Rename(disk+".away", disk))

	drainToPowerOff(t, c, ignore)
	if reboot(f); bootUndrains(t, c) {
		t.Error("the boot undid an operator's drain")
	}
}
