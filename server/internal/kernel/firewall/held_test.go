package firewall

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

var vips = []netip.Prefix{netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("2001:db8::1/128")}

// The kernel does not load these by itself. They may be built in.
func TestMain(m *testing.M) {
	_ = exec.Command("modprobe", "-a", "ip_tables", "ip6_tables").Run()
	m.Run()
}

func TestTheLegacyTableIsWrittenOnlyWhenTheVIPsChange(t *testing.T) {
	ns, other := netnstest.New(t), []netip.Prefix{next(vips[0]), next(vips[1])}
	for i, c := range []struct {
		vips    []netip.Prefix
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
// So docs/reference/hosts.md says to leave that table out.
func TestARulesetSavedAsJSONLoadsWithoutTheHeldTable(t *testing.T) {
	ns, saved := withHeldTable(t), filepath.Join(t.TempDir(), "ruleset.json")
	load := func(listing string) error {
		if err := os.WriteFile(saved, []byte(ns.Run("nft", "-j", listing)), 0o600); err != nil {
			t.Fatal(err)
		}
		return ns.Enter(exec.Command("nft", "-j", "-f", saved).Run)
	}
	if err := load("list table inet filter"); err != nil {
		t.Errorf("without it: %v", err)
	}
	if load("list ruleset") == nil {
		t.Error("the whole ruleset loads, so that limit can go")
	}
}

func next(vip netip.Prefix) netip.Prefix { return netip.PrefixFrom(vip.Addr().Next(), vip.Bits()) }

func TestAWholePrefixIsUntracked(t *testing.T) {
	ns, egress := netnstest.New(t), []netip.Prefix{netip.MustParsePrefix("192.0.2.128/25")}
	ns.Do(func() error { return new(Holder).Secure(egress) })
	for _, rules := range []string{ns.Run("nft", "list ruleset"), ns.Run("iptables-legacy", "-t", "raw", "-S")} {
		if strings.Count(rules, egress[0].String()) != 3 {
			t.Errorf("the rules are:\n%s", rules)
		}
	}
}
