package admin_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestAZonesDrainOutlivesTheBootOfAHostThatWasOff(t *testing.T) {
	for name, crashed := range map[string]bool{"a reboot": false, "a crash": true} {
		t.Run(name, func(t *testing.T) {
			f, c := startIdle(t)
			if !crashed {
				shutDown(t, c, func() {})
			}
			if f.Gateways[0].StopAgent(); crashed {
				f.Eventually(func() error {
					m, err := c.Members(t.Context())
					check(t, err)
					return c.Store().DeclareDead(t.Context(), m.Gateways[0])
				})
			}
			_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{Zone: "zone1"}, ignore)
			check(t, err)
			if reboot(f); bootUndrains(t, c) {
				t.Error("the boot undid an operator's drain")
			}

			check(t, c.UndrainHost(t.Context(), "gw1"))
			if shutDown(t, c, func() {}); !bootUndrains(t, c) {
				t.Error("that order outlived an undrain")
			}
		})
	}
}
