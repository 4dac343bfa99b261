package admin_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestAnOperatorsDrainOutlivesALossOfTheStoreBeforeTheBootsUndrain(t *testing.T) {
	f, c := startIdle(t)
	bug := testkit.KnownBug(t, "W68b")
	shutDown(t, c, func() {})
	drainToPowerOff(t, c, ignore)
	f.Store.Wipe()

	var undone bool
	boot := f.NewAdmin()
	f.Eventually(func() (err error) { undone, err = boot.UndoShutdown(t.Context(), "gw1"); return err })
	if undone {
		bug.Errorf("the boot undid an operator's drain")
	}
}
