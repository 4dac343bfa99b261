package setup

import (
	"bytes"
	"os"
	"os/exec"

	"github.com/tidewater/relay/server/internal/control/durable"
)

const (
	firewallFile = configDir + "/firewall.nft"
	nftablesConf = "/etc/nftables.conf"
)

// openFirewall adds Relay's rules to Debian's own firewall, now and at every boot. They
// must go in its chains, since one table's accept does not overrule another's drop.
func openFirewall(say func(string)) error {
	include := []byte("include \"" + firewallFile + "\"\n")
	conf, err := os.ReadFile(nftablesConf)
	if err != nil {
		say("there is no " + nftablesConf + "; if this host has another firewall, give it the rules in " + firewallFile)
		return nil //nolint:nilerr // most hosts have none
	}
	if !bytes.Contains(conf, include) {
		say("adding " + firewallFile + " to " + nftablesConf)
		if err := durable.Edit(nftablesConf, append(append(conf, '\n'), include...), 0o755); err != nil {
			return err
		}
	}
	if exec.Command("nft", "list", "table", "inet", "filter").Run() != nil {
		return nil //nolint:nilerr // that firewall is not running
	}
	return run(say, "nft", "-f", firewallFile)
}

// Firewall returns the rules, for nftables.
func (f Fleet) Firewall() string { return render("firewall.nft", f) }
