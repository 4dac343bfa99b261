package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAFrontResetsNobodyWhileAnyGatewayMayHaveAConnection(t *testing.T) {
	for name, change := range map[string]func(*fleet.Gateway){
		"draining": func(g *fleet.Gateway) { g.Mode = fleet.Draining },
		"unheard":  func(g *fleet.Gateway) { g.Mode, g.Unheard = fleet.Serving, 1 },
		"dying":    func(g *fleet.Gateway) { g.Mode, g.Life = fleet.Serving, fleet.Dying },
		"missing":  func(g *fleet.Gateway) { g.Incarnation = fleet.Missing },
		"disputed": func(g *fleet.Gateway) { g.Disputed = true },
	} {
		m := gateways(2)
		if m.Gateways[0].Life, m.Gateways[1].Mode = fleet.Dead, fleet.Drained; len(failover.Orphaning(m)) != 1 {
			t.Fatal("beside a drained gateway, it resets nobody")
		}
		if change(&m.Gateways[1]); len(failover.Orphaning(m)) > 0 {
			t.Errorf("it resets clients though a gateway is %s", name)
		}
	}
}

func TestADeathAwaitsNoSuccessorIfNoneCanCome(t *testing.T) {
	s := newSite(t)
	s.Members, s.off, s.buckets = gateways(2), []int{1}, 1
	s.Gateways[1].Mode = fleet.Drained
	s.after(grace, "unheard")
	s.after(time.Second, "dying")
}
