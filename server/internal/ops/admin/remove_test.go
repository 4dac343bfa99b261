package admin

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestASecondRunOfARemovalFindsEveryHostThatHadTheName(t *testing.T) {
	at := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, n}) }
	var m fleet.Members
	for i, name := range []string{"gw", "gw", "other"} {
		addr := at(byte(i))
		m.Removed = append(m.Removed, fleet.Gateway{Name: name, Peer: steering.Peer{Addr: addr}})
		m.Revoked = m.Revoked.With(fleet.Revocation{Holder: addr.String(), Roles: fleet.GatewayRole, At: int64(9 - i)})
	}
	want := []removal{{at(7), fleet.FrontRole}, {at(1), fleet.GatewayRole}, {at(0), fleet.GatewayRole}}
	if got := removalsOf(m, "gw", []netip.Addr{at(7)}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
