package faults

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// Its front has no daemon to put it on standby, so its gate keeps a lease.
func TestAHostThatTheRoutersStillUseIsNotDeclaredDeadThoughTheyDropUDP(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Workers: 1, EchoOnly: true, Grace: shortestGrace})
	status := r.MustStatus()
	nft := func(script string) {
		r.Check(exec.Command("ip", "netns", "exec", status.RouterNetns, "nft", script).Run())
	}
	addr := func(node string) string { return status.Node(node).Addrs[0].String() }
	conns := r.Connect(48)
	r.Between("kill-agent", "gw1", "front")
	nft(fmt.Sprintf("table ip deaf { chain c { type filter hook forward priority 0; ip daddr %v meta l4proto udp drop; "+
		"ip saddr %[2]s ip daddr { %[3]s } drop; ip daddr %[2]s ip saddr { %[3]s } drop; }; }", status.VIP4, addr("gw1"), addr("gw2")+", "+addr("gw3")))
	r.Eventually("gw1 was unheard", func() bool { return r.Record("gw1").Down() })
	time.Sleep(4 * shortestGrace)
	if g := r.Record("gw1"); g.Life != fleet.Alive {
		t.Fatalf("it is %v, and may still send", g.Life)
	}
	nft("delete table ip deaf")
	r.ExpectEchoes(conns)
}
