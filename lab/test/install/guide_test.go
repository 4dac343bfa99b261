package install

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The guide's own commands run on three blank nodes, each with its own /etc and a firewall that drops
// by default. apt, ssh and systemctl are the stand-ins in testdata/guide; 'make test-kernels' has a real systemd.
func TestTheFirstPageOfTheGuide(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: true, Workers: 1, EchoOnly: true})
	page, err := os.ReadFile(filepath.Join(labtest.Root(), "docs/guides/three-hosts.md"))
	check(t, err)
	steps := regexp.MustCompile(`(?m)^    (\w+)[#$] (.*)$`).FindAllStringSubmatch(string(page), -1)
	if len(steps) == 0 || len(steps) > 10 {
		t.Fatalf("the guide has %d commands", len(steps))
	}

	status, dir, pkg := r.MustStatus(), t.TempDir(), unpack(t)
	tools, err := filepath.Abs("testdata/guide")
	check(t, err)
	nodes := map[string]string{"a": "gw1", "b": "gw2", "c": "gw3"}
	addr := func(host string) string { return status.Node(nodes[host]).Addrs[0].String() }
	for host, node := range nodes {
		_, err := r.Vacate(t.Context(), node)
		check(t, err)
		boot := r.Command(node, "unshare", "--mount", filepath.Join(tools, "boot"), filepath.Join(dir, addr(host)))
		booted, err := boot.StdoutPipe()
		check(t, err)
		boot.Stderr = t.Output()
		check(t, boot.Start()) // it ends with the node
		_, err = bufio.NewReader(booted).ReadString('\n')
		check(t, err)
	}

	inLab := strings.NewReplacer("--vip 10.0.0.100", fmt.Sprint("--vip ", status.VIP4, " --vip ", status.VIP6),
		"10.0.0.11", addr("a"), "10.0.0.12", addr("b"), "10.0.0.13", addr("c"))
	on := func(host, command string) {
		t.Helper()
		run(t, "env", "PATH="+tools+":"+os.Getenv("PATH"), "HOSTS="+dir, "PACKAGE="+pkg, "ssh", addr(host), inLab.Replace(command))
	}
	var clients *crowd.Crowd
	for _, step := range steps {
		if host, command := step[1], step[2]; host == "you" {
			r.AwaitService()
			clients = crowd.Gather(t, r.Fleet, 64)
		} else {
			on(host, command)
		}
	}
	r.Do("kill", nodes["a"])
	clients.Check()

	// Once more, as to renew the certificates; and with the firewall as a boot would load it.
	on("b", "relay join - < "+filepath.Join(dir, addr("a"), "relay-fleet/b.json")+" && nft -f /etc/nftables.conf")
	on("b", "relay move --from c --count 10 && relay doctor front")

	// A new host whose name sorts first takes no member's place in the store (W76).
	on("b", "cp -r "+filepath.Join(dir, addr("a"), "relay-fleet")+" more && sha256sum /etc/relay/relay.yaml more/b.json >sums")
	on("b", "! relay setup --out more --vip 10.0.0.100 --host 0=192.0.2.99,a=10.0.0.11,b=10.0.0.12,c=10.0.0.13 && sha256sum -c sums")

	// Neither the operator's edits nor the fleet's authority give way to a repeat.
	const edited = " /etc/relay/relay.yaml /etc/keepalived/keepalived.conf /etc/relay/firewall.nft"
	on("b", "echo '# mine' | tee -a"+edited+" && sha256sum /etc/relay/ca.pem"+edited+" >sums")
	on("b", "relay join - < "+filepath.Join(dir, addr("a"), "relay-fleet/b.json")+" && sha256sum -c sums")
	on("b", "! relay setup --vip 10.0.0.100 --host a=10.0.0.11,b=10.0.0.12,c=10.0.0.13 && sha256sum -c sums && test ! -e relay-fleet")
	clients.Check()
}
