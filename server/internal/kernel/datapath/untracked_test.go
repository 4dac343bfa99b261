package datapath

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const reloadedFirewall = `flush ruleset
table inet filter {
	chain input {
		type filter hook input priority filter; policy drop
		ct state untracked accept
		ct state established,related accept
		meta l4proto { icmp, icmpv6 } accept
		meta l4proto tcp counter
	}
}
`

// Nothing maintains this gate, so its rules must never have gone.
func TestAConnectionOutlivesAReloadOfTheFirewall(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.gateway.serveEcho(flow.Service)
		c := f.client.dial(flow)
		f.gateway.Run("nft", reloadedFirewall)
		echo(t, c, 1<<16, func() {})
		if rules := f.gateway.Run("nft", "list table inet filter"); !strings.Contains(rules, "packets 0 ") {
			t.Errorf("the firewall dropped segments:\n%s", rules)
		}
	})
}

// A restart of nftables flushes first, so a file that it refused would leave the host with no firewall.
func TestASavedRulesetLoadsBesideAGate(t *testing.T) {
	h := loneHost(t, gateAddr)
	h.Run("nft", reloadedFirewall)
	h.openGate()
	saved := filepath.Join(t.TempDir(), "nftables.conf")
	must(t, os.WriteFile(saved, []byte("flush ruleset\n"+h.Run("nft", "list ruleset")), 0o600))
	for range 2 {
		h.Run("nft", "flush ruleset")
		h.Run("nft", "-f", saved)
		if tables := h.Run("nft", "list tables"); !strings.Contains(tables, "inet filter") || strings.Count(tables, "relay-held") != 1 {
			t.Errorf("the tables are:\n%s", tables)
		}
	}
}

// JSON keeps the held table's name exactly.
func TestARulesetSavedAsJSONLoadsBesideAGate(t *testing.T) {
	h := loneHost(t, gateAddr)
	h.openGate()
	bug := testkit.KnownBug(t, "W3b")
	saved := filepath.Join(t.TempDir(), "ruleset.json")
	must(t, os.WriteFile(saved, []byte(h.Run("nft", "-j", "list ruleset")), 0o600))
	load := exec.Command("nft", "-j", "-f", saved)
	h.Run("nft", "flush ruleset")
	var said []byte
	err := h.Enter(func() (err error) { said, err = load.CombinedOutput(); return err })
	if strings.Contains(string(said), "not permitted") {
		bug.Errorf("nft refused it: %.100s", said)
	} else if err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
