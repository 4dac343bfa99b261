package embedded

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestAMemberWhoseAddressIsForwardedListensAtAnother(t *testing.T) {
	authority, err := pki.NewAuthority()
	succeed(t, err)
	known, dir := netip.MustParseAddr("192.0.2.1"), t.TempDir()
	succeed(t, authority.Issue(dir, "a", known))
	m := &member{Config: Config{Name: "a", Addr: known, Listen: netip.MustParseAddr("127.0.0.9")}}
	m.identity, err = pki.Load(dir)
	succeed(t, err)
	ns := netnstest.New(t)
	ns.Do(func() error {
		doors, err := m.openDoors(t.Context())
		t.Cleanup(doors.close)
		return err
	})
	if open := ns.Run("ss", "-Hltn"); strings.Count(open, "127.0.0.9:23") != 3 {
		t.Errorf("its doors are:\n%s", open)
	}
}
