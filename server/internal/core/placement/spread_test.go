package placement

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// It chooses each bucket's successor once, where [Census.Inheritance] would do so for each of the survivors.
func TestNoSurvivorOfALostThirdIsMuchFullerThanTheRest(t *testing.T) {
	const gateways, lost, buckets = 500, 170, 1 << 20
	var c Census
	var owners []steering.Peer
	for i := range gateways {
		p := steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), Incarnation: 7}
		g := fleet.Gateway{Name: fmt.Sprint("gw", i), Peer: p, Mode: fleet.Serving, Life: fleet.Alive}
		if i < lost {
			g.Life = fleet.Dead
		}
		c.Members.Gateways, c.Present, owners = append(c.Members.Gateways, g), append(c.Present, g.Name), append(owners, p)
	}
	has, most := map[steering.Peer]int{}, 0
	for _, held := range Deal(buckets, owners) {
		heirs := succession{Census: c}.decide(handover{owner: held.Owner})
		for _, claim := range held.Claims {
			owner := held.Owner
			if heirs != nil {
				owner = pick(heirs.sharing, int(claim.Bucket))
			}
			has[owner]++
			most = max(most, has[owner])
		}
	}
	load := float64(most) * gateways / buckets
	if t.Logf("the fullest of %d has %.2f times its share", len(has), load); load > 1.6 || len(has) != gateways-lost {
		t.Fail()
	}
}
