package doctor

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/doctor"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestASoundFleetPassesAndIsLeftAsItWas(t *testing.T) {
	c := open(t, 1)
	clients := crowd.Gather(t, c.Fleet, 50)
	c.sh("client1", `timeout 60 sh -c "while ip address show tentative | grep -q .; do sleep 0.1; done"`) // a new link changes by itself for a second or two
	state := "ip address; ip route show table all; ip route show cache; grep -r . /proc/sys/net/ipv4 2>&1 || :; find " + c.Dir() + "/nodes/*/run"
	for _, node := range []string{"gw1", "front1", "client1"} {
		before := c.sh(node, state)
		for _, f := range c.expect(on(node), "") {
			if f.Status != doctor.OK {
				t.Errorf("on %s: %+v", node, f)
			}
		}
		if after := c.sh(node, state); after != before {
			t.Errorf("%s has changed from\n%s\nto\n%s", node, before, after)
		}
	}
	clients.Check()

	c.MustRelay("drain", "gw2")
	c.fault("kill gw2")
	c.expect(on("gw1"), "")
	if out := c.MustRelay("lab", "doctor", "front1"); !strings.Contains(out, "1500 bytes pass to 1 nodes") {
		t.Errorf("relay lab doctor said:\n%s", out)
	}
	clients.Check()
}

func TestFaultsOfAHost(t *testing.T) {
	c := open(t, 1)
	c.sh("gw1", "sysctl -w net.ipv4.tcp_timestamps=0 net.ipv4.tcp_shrink_window=1 net.ipv4.tcp_migrate_req=0")
	c.follow("sysctls", c.expect(on("gw1"), "failed sysctls", "tcp_timestamps is 0", "tcp_shrink_window is 1", "tcp_migrate_req is 0"))
	c.fault("kill-agent gw1") // or it would put the VIP back before the doctor looked
	c.sh("gw1", "ip address del 2001:db8:ffff::1/128 dev lo")
	c.remedy("vips", c.expect(on("gw1"), "warning daemon, failed vips", "2001:db8:ffff::1"))
	c.expect(on("gw1"), "warning daemon")
	c.fault("restart-agent gw1")
	c.expect(on("gw1"), "")
	c.sh("gw1", "ip link set eth0 mtu 1315")
	c.follow("link", c.expect(on("gw1"), "failed link", "no room for the tunnel"))
	c.expect(on("gw1", "--link", "eth7"), "failed link", "no link eth7")
	c.expect(on("gw1", "--addr", "198.18.0.99"), "failed address, failed certificate")

	c.expect(on("gw1", "--pin-dir", t.TempDir()), "failed bpffs", "mount -t bpf")
	withoutTUN := []string{"unshare", "--mount", "sh", "-ec", `mount --bind /dev/null /dev/net/tun; exec "$@"`, "sh"}
	c.expect(visit{node: "gw1", under: withoutTUN}, "failed tun", "modprobe tun")

	node := filepath.Join(c.Dir(), "nodes", "gw1")
	c.expect(on("gw2", "--certs", node+"/certs"), "failed certificate", "not 198.18.10.2")
	c.expect(on("client1", "--certs", t.TempDir()), "failed certificate", "ca.pem")
	c.expect(on("client1", "--certs", c.stranger(-2*time.Hour, -time.Hour)), "failed certificate", "expired")
	c.expect(on("client1", "--certs", c.stranger(time.Hour, 2*time.Hour)), "failed certificate", "set the clock")
	c.expect(on("client1", "--certs", c.stranger(-time.Hour, time.Hour)), "warning certificate, failed store", "good only until", "the fleet's ca.pem")
	c.sh("gw1", "chmod o+r "+node+"/certs/key.pem")
	c.follow("certificate", c.expect(on("gw1"), "warning certificate", "every user may read the key"))

	// While the agent runs, its own limits are the ones that count.
	starved := visit{node: "gw1", under: []string{"prlimit", "--nofile=512"}}
	c.expect(starved, "")
	c.fault("kill-agent gw1")
	c.expect(starved, "warning daemon, failed descriptors", "may hold 512")
	c.expect(visit{node: "gw1", under: []string{"setpriv", "--bounding-set", "-net_raw,-bpf,-sys_admin"}},
		"warning daemon, failed capabilities, failed privileges", "lacks CAP_NET_RAW CAP_BPF")
	// Root of a user namespace has every capability, and the kernel honours none of these.
	c.expect(visit{node: "gw1", under: []string{"unshare", "--map-root-user"}},
		"warning daemon, failed ebpf, failed bpffs, failed repair, failed pings", "outside any user namespace")
}

func TestFaultsThatOtherSoftwareCauses(t *testing.T) {
	c := open(t, 1)
	c.expect(on("gw1", "--pin-dir", c.Dir()+"/nodes/gw1/run/bpf/v2"), "failed programs", "set pin-dir back")

	c.MustRelay("lab", "shape", "gw1", "--rate", "1gbit")
	c.sh("gw1", "tc qdisc replace dev eth0 parent 1:1 handle 3: pfifo")
	c.follow("queue", c.expect(on("gw1"), "warning queue", "ignores priorities"))

	c.sh("gw1", `nft 'add table inet fw; add chain inet fw in { type filter hook input priority 0; policy drop; }
		add rule inet fw in ct state vmap { invalid : drop, established : accept, related : accept, new : accept }'`)
	c.expect(on("gw1"), "warning firewall", "table inet fw", "ct state untracked accept")
	c.sh("gw1", "nft add rule inet fw in ct state untracked accept")
	c.expect(on("gw1"), "")

	c.sh("gw1", "ip link add eth1 up type veth peer name far1; ip link set far1 up; ip route add default nexthop dev eth0 nexthop dev eth1")
	c.expect(on("gw1"), "warning replies", "can leave by eth1")
	c.sh("gw1", "ip rule add from 192.0.2.1 table 100; ip route add default via 169.254.0.1 dev eth0 onlink table 100")
	c.expect(on("gw1"), "")
	c.sh("gw1", "ip route del default")

	c.fault("kill-agent gw1")
	c.sh("gw1", "nft flush ruleset")
	c.expect(on("gw1"), "warning daemon, failed firewall", "table inet relay has gone")
	c.fault("restart-agent gw1")
	c.expect(on("gw1"), "")

	c.sh("client1", "ip link add bridge0 type bridge; ip link add member0 master bridge0 type veth peer name other0; ip link set member0 up; ip link set other0 up")
	if r := c.Command("client1", c.Options().BinDir+"/relay", "doctor", "front", "--config", "/dev/null", "--link", "member0"); !strings.Contains(labtest.Run(t, r).Stdout, "set link to bridge0") {
		t.Error("the doctor accepted a member of a bridge")
	}
}

func TestFaultsOfTheNetwork(t *testing.T) {
	c := open(t, 1)
	c.sh("router", "ip link set gw2 mtu 1490") // neither end's own link shows it
	c.expect(on("front1"), "failed mtu", "reach gw2, but not those of 1500")
	c.expect(on("gw1"), "failed mtu", "reach gw2, but")
	c.expect(on("front1", "--mtu", "1490"), "")
	c.sh("router", "ip link set gw2 mtu 1500")

	block := func(rule string) {
		c.sh("router", "nft 'flush ruleset; add table ip t; add chain ip t c { type filter hook forward priority 0; }; add rule ip t c "+rule+" drop'")
	}
	block("ip daddr 198.18.10.2 tcp dport 7400")
	c.expect(on("gw1"), "failed peers", "no answer from gw2", "TCP 7400")
	block("ip saddr 198.18.10.2 udp sport 7401")
	c.expect(on("front1"), "failed pings", "datapath of gw2")
	block("ip daddr 198.18.10.2 udp dport 7401")
	c.expect(on("gw2"), "failed lease", "UDP 7401")
	c.sh("router", "nft flush ruleset")

	c.fault("kill-agent front2")
	c.expect(on("front1"), "failed peers", "front2")
}

func TestFaultsOfTheStore(t *testing.T) {
	c := open(t, 3)
	c.fault("cut gw1 store2")
	c.expect(on("gw1"), "warning store", "198.18.2.2:2379", "let TCP through")
	c.fault("kill-agent store2")
	c.fault("kill-agent store3")
	c.expect(on("client1"), "failed store", "198.18.2.1:2379 listens, but gives no answer", "connection refused", "majority")
}
