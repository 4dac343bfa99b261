package fleet

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var remembered = Gateway{Name: "gw1", Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.1"), Incarnation: 7}, Life: Alive}

func TestAGatewayThatDiesWhileMissingIsBarred(t *testing.T) {
	for _, life := range []Life{Alive, Dying, Dead} {
		g := remembered.AsMissing()
		g.Life = life
		if barred := (Members{Gateways: []Gateway{g}}).Barred(); slices.Contains(barred, remembered.Peer) != (life != Alive) {
			t.Errorf("it is %v, and the fronts bar %v", life, barred)
		}
	}
}

func TestAGatewayThatDiesWhileMissingIsBarredThoughMemoriesDiffer(t *testing.T) {
	stale := remembered
	stale.Incarnation = 5
	elsewhere := Gateway{Peer: steering.Peer{Addr: remembered.Addr.Next(), Incarnation: 9}}
	both := remembered.AsMissing().Recalling(stale)
	for _, g := range []Gateway{both, stale.AsMissing().Recalling(remembered), both.Recalling(stale), stale.AsMissing().Recalling(both), both.Recalling(elsewhere)} {
		g.Life = Dead
		m, want := Members{Gateways: []Gateway{g}}, []steering.Peer{stale.Peer, remembered.Peer}
		if !slices.Equal(m.Barred(), want) || !slices.Equal(m.Deaths(), want) {
			t.Errorf("the fronts bar %v, and the next store is told of %v", m.Barred(), m.Deaths())
		}
	}
}
