package placement_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// If the successor kept it, a front that had seen the other claim first would never steer there.
func TestATieGoesToTheClaimThatWillBeRaised(t *testing.T) {
	for skipped := range 2 {
		var c placement.Census
		for i, name := range []string{"gw1", "gw2"} {
			p := steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(1 + i)}), Incarnation: 2}
			c.Members.Gateways = append(c.Members.Gateways, fleet.Gateway{Name: name, Peer: p, Life: fleet.Alive, Returning: i == skipped})
			c.Holdings = append(c.Holdings, steering.Holdings{Owner: p, Claims: []steering.Claim{{Epoch: 1026}}})
		}
		for range 2 {
			if got, want := c.Ownerships(1)[0].Owner, c.Members.Gateways[skipped].Peer; got != want {
				t.Errorf("the owner is %v, want %v", got, want)
			}
			slices.Reverse(c.Holdings)
		}
	}
}
