package hosts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func onRouter(t *testing.T, r *rig.Rig, script string) string {
	t.Helper()
	result := labtest.Run(t, exec.Command("ip", "netns", "exec", r.MustStatus().RouterNetns, "sh", "-ec", script))
	if result.Code != 0 {
		t.Fatalf("on the router: %s: %s", script, result.Stderr)
	}
	return result.Stdout
}

func isReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func TestAFrontThatLosesItsProgramsResetsNobody(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 2, Keepalived: true, Workers: 1, EchoOnly: true})
	conns := r.Connect(20)
	for _, front := range r.Named(lab.Front) {
		if strings.Contains(shell(t, r, front, "ip address show eth0"), r.MustStatus().VIP4.String()+"/") {
			r.Do("kill-agent", front)
			r.Check(os.RemoveAll(r.Pin(front, "front")))
		}
	}
	for range 10 { // the kernel detaches a program a moment after its last pin has gone
		if slices.ContainsFunc(rig.Unanswered(conns, time.Second), isReset) {
			t.Errorf("the front's kernel reset clients")
			return
		}
		time.Sleep(time.Second)
	}
}

func TestAHostThatChangesItsMACAddressGoesOnServing(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Keepalived: true, Workers: 1, EchoOnly: true})
	shell(t, r, "gw1", "sysctl -qw net.ipv4.conf.eth0.arp_notify=1 net.ipv6.conf.eth0.ndisc_notify=1; ip link set eth0 address 02:00:00:00:be:ef")
	for _, node := range []string{"gw2", "gw3", "store1"} {
		shell(t, r, node, "ip neigh flush all")
	}
	onRouter(t, r, "ip neigh flush all")
	time.Sleep(20 * time.Second) // far longer than a front takes to stand down
	if status := r.MustRelay("status"); strings.Contains(status, "standby") {
		t.Errorf("its front has stood down:\n%s", status)
	}
}

func TestAGatewayThatWasDeclaredDeadSendsOnNoLink(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: rig.ShortGrace, Workers: 1, EchoOnly: true})
	status := r.MustStatus()
	shell(t, r, "gw1", "ip link add eth1 type veth peer name mgmt netns "+status.RouterNetns)
	onRouter(t, r, "ip address add 10.9.9.1/24 dev mgmt; ip link set mgmt up")
	shell(t, r, "gw1", "ip address add 10.9.9.2/24 dev eth1; ip link set eth1 up; ip route add default via 10.9.9.1 metric 200")

	// Its clients miss an echo, which it then repeats at growing intervals.
	conns, _ := r.Split(60, "gw1")
	shell(t, r, "client1", "nft 'add table inet deaf; add chain inet deaf c { type filter hook input priority 0; }; add rule inet deaf c tcp sport 7000 drop'")
	rig.Unanswered(conns, time.Second)
	shell(t, r, "gw1", "ip link set eth0 down")
	r.AwaitDead("gw1")

	onRouter(t, r, fmt.Sprintf("nft 'add table inet seen; add chain inet seen c { type filter hook prerouting priority -400; }; add rule inet seen c iifname mgmt ip saddr %v counter'", status.VIP4))
	for range 60 {
		if seen := onRouter(t, r, "nft list table inet seen"); !strings.Contains(seen, "packets 0 ") {
			t.Errorf("it still sends for its clients:\n%s", seen)
			return
		}
		time.Sleep(time.Second)
	}
}
