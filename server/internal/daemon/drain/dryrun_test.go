package drain

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestADryRunNamesOnlyWhatADrainWouldNotOutlast(t *testing.T) {
	const s, ever = time.Second, time.Hour
	request, pin := reason.Busy.Because("a request"), reason.Other.Because("a pin")
	type span struct {
		why      reason.Reason
		from, to time.Duration
	}
	for name, c := range map[string]struct {
		spans  []span
		silent time.Duration // a worker is, at first
		named  int
		takes  time.Duration
	}{
		"nothing":                       {},
		"a long poll":                   {spans: []span{{request, 0, 30 * s}}, takes: 30 * s},
		"longer ones that end in turn":  {spans: []span{{request, 0, 30 * s}, {request, 0, 60 * s}}, takes: 60 * s},
		"a stream":                      {spans: []span{{request, 0, ever}}, named: 1, takes: stallTimeout},
		"pins that come and go":         {spans: []span{{pin, 0, 2 * s}, {pin, s, ever}}, takes: 2 * s},
		"a pin and a stream":            {spans: []span{{pin, 0, ever}, {request, 0, ever}}, named: 2, takes: stationaryGrace},
		"a pin of a worker that's late": {spans: []span{{pin, s, ever}}, silent: s, named: 1, takes: stationaryGrace},
	} {
		synctest.Test(t, func(t *testing.T) {
			begun := time.Now()
			inv := watch(t.Context(), func() (inv Inventory) {
				inv.Obstacles = map[steering.Flow]handoff.Obstacle{}
				if time.Since(begun) < c.silent {
					inv.Absent = []string{"a worker"}
				}
				for i, span := range c.spans {
					if at := time.Since(begun); at >= span.from && at < span.to {
						inv.Obstacles[steering.Flow{Client: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i))}] = handoff.Obstacle{Why: span.why}
					}
				}
				return inv
			})
			if took := time.Since(begun); len(inv.Obstacles) != c.named || (took-c.takes).Abs() > s/2 {
				t.Errorf("%s: it named %v after %v", name, inv.Obstacles, took)
			}
		})
	}
}
