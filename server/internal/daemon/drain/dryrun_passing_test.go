package drain

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestADryRunWaitsToSeeWhetherASocketThatWasJustClosedIsStuck(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		lasts, takes time.Duration
		named        int
	}{{s, s, 0}, {7 * s, 7 * s, 0}, {time.Hour, 5*s + stationaryGrace, 1}} {
		synctest.Test(t, func(t *testing.T) {
			begun := time.Now()
			var port uint16
			inv := watch(t.Context(), func() (inv Inventory) {
				port++ // others keep closing too
				inv.Passing = []steering.Flow{{Client: netip.AddrPortFrom(netip.IPv6Loopback(), port)}}
				inv.Obstacles = map[steering.Flow]handoff.Obstacle{}
				if at := time.Since(begun); at < min(c.lasts, 5*s) {
					inv.Passing = append(inv.Passing, steering.Flow{})
				} else if at < c.lasts {
					inv.Obstacles[steering.Flow{}] = handoff.Obstacle{Why: handoff.Unattended}
				}
				return inv
			})
			if took := time.Since(begun); len(inv.Obstacles) != c.named || (took-c.takes).Abs() > s/2 {
				t.Errorf("%+v: it named %v after %v", c, inv.Obstacles, took)
			}
		})
	}
}
