package known

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// firewall follows docs/reference/hosts.md.
const firewall = `table inet filter {
	chain input {
		type filter hook input priority filter; policy drop
		ct state untracked accept
		ct state established,related accept
		ct state invalid drop
		iif lo accept
		meta l4proto { icmp, icmpv6 } accept
		tcp dport { 22, 7400, 7410 } accept
	}
}
`

func TestClientsOutliveAReloadOfTheFirewallWithNoAgent(t *testing.T) {
	s := start(t, lab.Options{Gateways: 1, Fronts: 1})
	s.run(s.Command("gw1", "nft", firewall))
	conns := s.Connect(20)
	s.Do("kill-agent", "gw1")
	s.ExpectEchoes(conns)
	s.run(s.Command("gw1", "nft", "flush ruleset\n"+firewall))
	if errs := rig.Unanswered(conns, answerTime); len(errs) > 0 {
		t.Errorf("%d of %d clients had no answer: %v", len(errs), len(conns), errs[0])
	}
}

func TestAHostThatIsCutFromItsPeersLeavesThemTheVIP(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true})
	s.Between("cut", "gw3", "gw1", "gw2")
	time.Sleep(successorTime)
	hasVIP := func() bool { return strings.Contains(s.on("gw3", "ip address show eth0"), fabric.VIP4.String()+"/") }
	s.Eventually("gw3 gave up the VIP", func() bool { return !hasVIP() })
	for begun := time.Now(); time.Since(begun) < 12*time.Second; time.Sleep(200 * time.Millisecond) { // in which it tries again
		if n := s.Unserved(10, answerTime); n > 0 {
			t.Fatalf("%d of 10 new clients were not served", n)
		}
	}

	s.Eventually("gw3 gave it up again", func() bool { return !hasVIP() })
	s.Do("kill", "gw1")
	s.Do("kill", "gw2")
	s.Eventually("the last host took the VIP", hasVIP)
}

func TestTheLastHostServesThoughItsDaemonWasKilledWhileItYielded(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true})
	bug := testkit.KnownBug(t, "H7b")
	s.Between("cut", "gw3", "gw1", "gw2")
	yields := func() bool { return !strings.Contains(s.on("gw3", "ip link show up"), "relay-announced") }
	s.Eventually("gw3's daemon was killed while it yielded", func() bool {
		if !yields() {
			return false
		} else if s.DoWith("kill-agent", "front", "gw3"); yields() {
			return true
		}
		s.DoWith("restart-agent", "front", "gw3")
		return false
	})
	hasVIP := func() bool { return strings.Contains(s.on("gw3", "ip address show eth0"), fabric.VIP4.String()+"/") }
	s.Do("kill", "gw1", "gw2")
	if time.Sleep(12 * time.Second); !hasVIP() { // longer than it yields
		bug.Errorf("nobody has the VIP")
	}
}
