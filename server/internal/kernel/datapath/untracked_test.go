package datapath

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
	loadLegacyTables()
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
	loadLegacyTables()
	h := loneHost(t, gateAddr)
	h.Run("nft", reloadedFirewall)
	h.openGate()
	saved := filepath.Join(t.TempDir(), "nftables.conf")
	must(t, os.WriteFile(saved, []byte("flush ruleset\n"+h.Run("nft", "list ruleset")), 0o600))
	for range 2 {
		h.Run("nft", "flush ruleset")
		h.Run("nft", "-f", saved)
		if tables := h.Run("nft", "list tables"); !strings.Contains(tables, "inet filter") || strings.Contains(tables, "relay-held") {
			t.Errorf("the tables are:\n%s", tables)
		}
	}
}

func TestARulesetSavedAsJSONLoadsBesideAGate(t *testing.T) {
	loadLegacyTables()
	h := loneHost(t, gateAddr)
	h.openGate()
	saved := filepath.Join(t.TempDir(), "ruleset.json")
	must(t, os.WriteFile(saved, []byte(h.Run("nft", "-j", "list ruleset")), 0o600))
	h.Run("nft", "flush ruleset")
	h.Run("nft", "-j", "-f", saved)
}

// The kernel does not load these by itself, so relay-agent.service does. They may be built in.
func loadLegacyTables() { _ = exec.Command("modprobe", "-a", "ip_tables", "ip6_tables").Run() }
