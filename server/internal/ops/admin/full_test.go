package admin_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestAStoreThatTakesNoWritesIsNamedAsTheCause(t *testing.T) {
	f, c := startIdle(t)
	problems := func() string {
		o, err := c.Overview(t.Context())
		check(t, err)
		return strings.Join(o.Problems, " ")
	}
	go c.Store().KeepTryingWrites(t.Context())
	f.Store.SetFull(true)
	if said := problems(); !strings.Contains(said, "out of space") {
		t.Errorf("the status says %q", said)
	}
	if err := c.DrainHost(t.Context(), "gw1", admin.DrainOptions{}, ignore); err == nil || !strings.Contains(err.Error(), "out of space") {
		t.Errorf("a drain ended with: %v", err)
	}
	f.Eventually(func() error {
		if c.Store().WriteTrouble() == nil {
			return errors.New("a daemon would still report a healthy store")
		}
		return nil
	})

	f.Store.SetFull(false)
	if f.Eventually(c.Store().WriteTrouble); problems() != "" {
		t.Errorf("with room again, the status says %q", problems())
	}
	drainToPowerOff(t, c, ignore)
}
