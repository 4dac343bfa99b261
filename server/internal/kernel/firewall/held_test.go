package firewall

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

var vips = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}

// The kernel does not load these by itself. They may be built in.
func TestMain(m *testing.M) {
	_ = exec.Command("modprobe", "-a", "ip_tables", "ip6_tables").Run()
	m.Run()
}

func TestTheLegacyTableIsWrittenOnlyWhenTheVIPsChange(t *testing.T) {
	ns, other := netnstest.New(t), []netip.Addr{vips[0].Next(), vips[1].Next()}
	for i, c := range []struct {
		vips    []netip.Addr
		changes bool
	}{{vips, true}, {vips, false}, {other, true}, {vips, true}} {
		ns.Do(func() error {
			changed, err := new(Holder).Hold(c.vips)
			if changed != c.changes {
				t.Errorf("call %d: changed is %v", i, changed)
			}
			return err
		})
	}
}

// withHeldTable returns a host as it would be if its kernel had no legacy raw table.
func withHeldTable(t *testing.T) *netnstest.Namespace {
	ns, h := netnstest.New(t), new(Holder)
	t.Cleanup(func() { _ = h.Close() })
	ns.Do(func() error { _, err := h.holdTable(vips); return err })
	ns.Run("nft", "add table inet filter")
	return ns
}

// A restart of nftables flushes first, so a file that it refused would leave the host with no firewall.
func TestASavedRulesetLoadsBesideTheHeldTable(t *testing.T) {
	ns, saved := withHeldTable(t), filepath.Join(t.TempDir(), "nftables.conf")
	if err := os.WriteFile(saved, []byte("flush ruleset\n"+ns.Run("nft", "list ruleset")), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		ns.Run("nft", "flush ruleset")
		ns.Run("nft", "-f", saved)
		if tables := ns.Run("nft", "list tables"); !strings.Contains(tables, "inet filter") || strings.Count(tables, "relay-held") != 1 {
			t.Errorf("the tables are:\n%s", tables)
		}
	}
}

// JSON keeps the name exactly, and the kernel refuses a file that names a table which another socket owns.
func TestARulesetSavedAsJSONLoadsBesideTheHeldTable(t *testing.T) {
	ns, saved := withHeldTable(t), filepath.Join(t.TempDir(), "ruleset.json")
	bug := testkit.KnownBug(t, "W3c")
	if err := os.WriteFile(saved, []byte(ns.Run("nft", "-j", "list ruleset")), 0o600); err != nil {
		t.Fatal(err)
	}
	ns.Run("nft", "flush ruleset")
	var said []byte
	err := ns.Enter(func() (err error) { said, err = exec.Command("nft", "-j", "-f", saved).CombinedOutput(); return err })
	if strings.Contains(string(said), "not permitted") {
		bug.Errorf("nft refused it: %.100s", said)
	} else if err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
