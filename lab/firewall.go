package lab

import (
	"fmt"
	"net/netip"
	"os/exec"

	"github.com/tidewater/relay/server/internal/ops/setup"
)

// statefulFirewall is an ordinary host's. It lets in nothing new but ICMP and Prometheus.
const statefulFirewall = `table inet filter {
	chain input {
		type filter hook input priority filter; policy drop
		ct state invalid drop
		ct state established,related accept
		iif lo accept
		meta l4proto { icmp, icmpv6 } accept
		tcp dport { 7410, 7411 } accept
	}
	chain output {
		type filter hook output priority filter
		ct state invalid drop
	}
}
`

// raiseFirewall gives a gateway or a front that firewall, with the rules that "relay setup" would add.
func (l *Lab) raiseFirewall(n node) error {
	if !l.options.Firewall || !n.plays(Gateway) && !n.plays(Front) {
		return nil
	}
	fleet := setup.Fleet{Network: l.network(n), Hosts: map[string]netip.Addr{backboneName: l.backbone.port.Addr()}}
	fleet.VIPs, fleet.Egress = nil, nil // so that only the agent untracks them, as behind a firewall of the operator's own
	for _, other := range l.nodes {
		if other.role != Client {
			fleet.Hosts[other.name] = other.port.Addr()
		}
	}
	return n.machine.Enter(func() error {
		if out, err := exec.Command("nft", statefulFirewall+fleet.Firewall()).CombinedOutput(); err != nil {
			return fmt.Errorf("nft (from the package nftables) on %s: %w: %s", n.name, err, out)
		}
		return nil
	})
}
