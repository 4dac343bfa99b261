package known

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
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

func TestClientsOutliveAReloadOfTheFirewall(t *testing.T) {
	s := start(t, lab.Options{Gateways: 1, Fronts: 1})
	bug := testkit.KnownBug(t, "W3")
	s.run(s.Command("gw1", "nft", firewall))
	conns := s.Connect(20)
	s.Do("kill-agent", "gw1")
	s.ExpectEchoes(conns)
	s.run(s.Command("gw1", "nft", "flush ruleset\n"+firewall))
	if errs := rig.Unanswered(conns, answerTime); len(errs) > 0 {
		bug.Errorf("%d of %d clients had no answer: %v", len(errs), len(conns), errs[0])
	}
}

func TestAFrontThatLosesItsProgramsResetsNobody(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2, Keepalived: true})
	bug := testkit.KnownBug(t, "W10")
	conns := s.Connect(20)
	for _, front := range s.Named(lab.Front) {
		if strings.Contains(s.on(front, "ip address show eth0"), s.MustStatus().VIP4.String()+"/") {
			s.Do("kill-agent", front)
			s.Check(os.RemoveAll(s.Pin(front, "front")))
		}
	}
	for range 10 { // the kernel detaches a program a moment after its last pin has gone
		if anyReset(rig.Unanswered(conns, time.Second)) {
			bug.Errorf("the front's kernel reset clients")
			return
		}
		time.Sleep(time.Second)
	}
}

func TestAHostThatChangesItsMACAddressGoesOnServing(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Keepalived: true})
	bug := testkit.KnownBug(t, "H20")
	s.on("gw1", "sysctl -qw net.ipv4.conf.eth0.arp_notify=1 net.ipv6.conf.eth0.ndisc_notify=1; ip link set eth0 address 02:00:00:00:be:ef")
	for _, node := range []string{"gw2", "gw3", "store1"} {
		s.on(node, "ip neigh flush all")
	}
	s.onRouter("ip neigh flush all")
	time.Sleep(successorTime)
	if status := s.MustRelay("status"); strings.Contains(status, "standby") {
		bug.Errorf("its front has stood down:\n%s", status)
	}
}

func TestAHostThatIsCutFromItsPeersLeavesThemTheVIP(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true})
	bug := testkit.KnownBug(t, "H7")
	s.Between("cut", "gw3", "gw1", "gw2")
	time.Sleep(successorTime)
	if strings.Contains(s.on("gw3", "ip address show eth0"), s.MustStatus().VIP4.String()+"/") {
		bug.Errorf("gw3 answers for the VIP, though it can serve only a third of its clients")
	}
}

func TestAGatewayThatWasDeclaredDeadSendsOnNoLink(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: rig.ShortGrace})
	bug := testkit.KnownBug(t, "W8")
	status := s.MustStatus()
	s.on("gw1", "ip link add eth1 type veth peer name mgmt netns "+status.RouterNetns)
	s.onRouter("ip address add 10.9.9.1/24 dev mgmt; ip link set mgmt up")
	s.on("gw1", "ip address add 10.9.9.2/24 dev eth1; ip link set eth1 up; ip route add default via 10.9.9.1 metric 200")

	// Its clients miss an echo, which it then repeats at growing intervals.
	conns, _ := s.Split(60, "gw1")
	s.on("client1", "nft 'add table inet deaf; add chain inet deaf c { type filter hook input priority 0; }; add rule inet deaf c tcp sport 7000 drop'")
	rig.Unanswered(conns, time.Second)
	s.on("gw1", "ip link set eth0 down")
	s.AwaitDead("gw1")

	s.onRouter(fmt.Sprintf("nft 'add table inet seen; add chain inet seen c { type filter hook prerouting priority -400; }; add rule inet seen c iifname mgmt ip saddr %v counter'", status.VIP4))
	for range 60 {
		if seen := s.onRouter("nft list table inet seen"); !strings.Contains(seen, "packets 0 ") {
			bug.Errorf("it still sends for its clients:\n%s", seen)
			return
		}
		time.Sleep(time.Second)
	}
}
