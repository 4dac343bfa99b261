package admin

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestADeathNeedsSomebodysWordThatTheGatewayIsSilent(t *testing.T) {
	var m fleet.Members
	for i, name := range []string{"gw1", "gw2"} { // each is a front too
		addr := netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)})
		m.Gateways = append(m.Gateways, fleet.Gateway{Name: name, Peer: steering.Peer{Addr: addr, Incarnation: 5}, Life: fleet.Alive})
		m.Fronts = append(m.Fronts, fleet.Front{Name: name, Addr: addr})
	}
	gw1 := m.Gateways[0]
	misses := &failover.Report{Silent: []steering.Peer{gw1.Peer}}
	for name, c := range map[string]struct {
		own, other *failover.Report
		asked      *wire.FrontStatus // the other
		alsoOff    string
		answers    bool
		dead       bool
	}{
		"no front has a report":                        {},
		"the other front misses it":                    {other: misses, dead: true},
		"the other front hears it":                     {other: &failover.Report{}},
		"the other lacks the store, and misses it":     {asked: &wire.FrontStatus{UnheardNames: []string{"gw1"}}, dead: true},
		"the other lacks the store, and hears it":      {asked: &wire.FrontStatus{}, alsoOff: "gw2"},
		"one misses it, and the other is out of date":  {own: misses, asked: &wire.FrontStatus{}, dead: true},
		"both hosts are off":                           {alsoOff: "gw2", dead: true},
		"both are said to be off, and its kernel runs": {alsoOff: "gw2", answers: true},
		"its kernel runs, and may serve by its front":  {other: misses, answers: true},
		"its host is back, and every front misses it":  {own: misses, other: misses, answers: true, dead: true},
	} {
		e := failover.Evidence{Fronts: map[string]*failover.Report{"gw1": c.own, "gw2": c.other}}
		q := inquest{e, m, []string{"gw1", c.alsoOff}, map[string]*wire.FrontStatus{"gw2": c.asked}, c.answers}
		if err := q.doubt(gw1); (err == nil) != c.dead {
			t.Errorf("%s: %v", name, err)
		}
	}
}
