package setup

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
)

func TestANewHostPushesNoMemberOutOfTheStore(t *testing.T) {
	fleet := func(names string) Fleet {
		f := Fleet{Hosts: map[string]netip.Addr{}}
		for i, name := range strings.Fields(names) {
			f.Hosts[name] = netip.AddrFrom4([4]byte{10, 0, 0, byte(11 + i)})
		}
		return f
	}
	dir := t.TempDir()
	first := fleet("gw1 gw2 gw3")
	succeed(t, first.checkMembers(dir))
	authority, err := pki.NewAuthority()
	succeed(t, err)
	for _, name := range first.Names() {
		succeed(t, first.writeTicket(dir, name, authority))
	}
	for names, refused := range map[string]bool{
		"gw1 gw2 gw3":           false,
		"gw1 gw3 gw2":           false, // other addresses
		"gw1 gw2 gw4":           false, // a name put right
		"gw1 gw2 gw3 gw4":       false,
		"gw1 gw2 gw3 gw10":      true,
		"gw1 gw2 gw3 app4 app5": true,
	} {
		if err := fleet(names).checkMembers(dir); (err != nil) != refused {
			t.Errorf("%s: %v", names, err)
		}
	}
}
