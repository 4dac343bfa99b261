package known

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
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

// vipAnswers asks the health check of whichever front the router sends clients to. A host that yields still has the address.
func (s *site) vipAnswers(port uint16) bool {
	return s.Enter("client1", func() error {
		c, err := net.DialTimeout("tcp", netip.AddrPortFrom(fabric.VIP4, port).String(), 500*time.Millisecond)
		if err == nil {
			c.Close()
		}
		return err
	}) == nil
}

// yields reports whether the last word of a front's daemon to its kernel was to yield.
func (s *site) yields(front string) bool {
	word, err := ebpf.LoadPinnedMap(s.Pin(front, "front/yielding"), nil)
	s.Check(err)
	defer word.Close()
	var until uint64
	s.Check(word.Lookup(uint32(0), &until))
	return until != 0
}

func TestAHostThatIsCutFromItsPeersLeavesThemTheVIP(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true})
	s.Between("cut", "gw3", "gw1", "gw2")
	time.Sleep(successorTime)
	gaveUp := func() bool { return s.yields("gw3") && s.vipAnswers(datapath.PreferredHealthPort) }
	s.Eventually("gw3 gave up the VIP", gaveUp)
	for begun := time.Now(); time.Since(begun) < 12*time.Second; time.Sleep(200 * time.Millisecond) { // in which it tries again
		if n := s.Unserved(10, answerTime); n > 0 {
			t.Fatalf("%d of 10 new clients were not served", n)
		}
	}

	s.Eventually("gw3 gave it up again", gaveUp)
	s.Do("kill", "gw1")
	s.Do("kill", "gw2")
	s.Eventually("the last host took the VIP", func() bool { return s.vipAnswers(datapath.HealthPort) })
}

func TestTheLastHostServesThoughItsDaemonWasKilledWhileItYielded(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true})
	s.Between("cut", "gw3", "gw1", "gw2")
	s.Eventually("gw3's daemon was killed while it yielded", func() bool {
		if !s.yields("gw3") {
			return false
		} else if s.DoWith("kill-agent", "front", "gw3"); s.yields("gw3") {
			return true
		}
		s.DoWith("restart-agent", "front", "gw3")
		return false
	})
	hasVIP := func() bool { return strings.Contains(s.on("gw3", "ip address show eth0"), fabric.VIP4.String()+"/") }
	s.Do("kill", "gw1", "gw2")
	if time.Sleep(12 * time.Second); !hasVIP() { // longer than it yields
		t.Errorf("nobody has the VIP")
	}
	s.Eventually("the router sent clients to it", func() bool { return s.vipAnswers(datapath.HealthPort) })
}
