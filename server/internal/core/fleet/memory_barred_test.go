package fleet

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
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
	bug := testkit.KnownBug(t, "F3m")
	stale := remembered
	stale.Incarnation = 5
	g := remembered.AsMissing().Recalling(stale)
	g.Life = Dead
	if !slices.Contains((Members{Gateways: []Gateway{g}}).Barred(), remembered.Peer) {
		bug.Errorf("no front tells its gate that it is dead")
	}
}
