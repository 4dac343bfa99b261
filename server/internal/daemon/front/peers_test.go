package front

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gate that was silent when this front was announced may turn out not to know it (W67).
func TestAFrontThatAGateRefusesMakesWayForTheOthers(t *testing.T) {
	gateway := func(n byte) fleet.Gateway {
		return fleet.Gateway{Peer: steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, n}), Incarnation: 7}, Mode: fleet.Serving, Life: fleet.Alive}
	}
	m := fleet.Members{Gateways: []fleet.Gateway{gateway(1), gateway(2)}}
	f := &front{table: newTable(routes{}, nil, nil, quietMeter()), announcer: &announcer{}}
	f.memo.Store(&memo{})
	f.memo.Load().Members = m
	detector := failover.NewDetector(time.Minute)
	check := func(when string, rounds int, makesWay bool, answers ...failover.Answer) {
		t.Helper()
		for range rounds {
			f.heard(detector.Round(m, answers, nil))
		}
		self := routing.View{HasStore: true, Gates: int(f.gates.Load()), Unheard: int(f.unheardGates.Load())}
		if why := routing.Trouble(self, false, []routing.View{{HasStore: true, Gates: 2}}, 1); (why != "") != makesWay {
			t.Errorf("%s, its trouble is %q", when, why)
		}
	}
	one, two := failover.Answer{Peer: m.Gateways[0].Peer}, failover.Answer{Peer: m.Gateways[1].Peer}
	check("before any gate has answered", 1, false)
	check("while one is silent", 20, true, one)
	check("once that has refused it", 20, true, one, failover.Answer{Peer: two.Peer, Stranger: true})
	check("once that has accepted it", 1, false, one, two)
}
