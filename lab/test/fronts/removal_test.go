package fronts

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The test speaks to the router for the removed front. keepalived is stopped, and the router never asks again, so only the daemon can win it back.
func TestAMasterTakesTheVIPsBackFromAFrontThatWasRemovedWhileCutOff(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Keepalived: true})
	linkOf := func(front string) string {
		return strings.Fields(labtest.Run(t, r.Command(front, "ip", "-brief", "link", "show", fabric.NodeLink)).Stdout)[2]
	}
	atRouter := func(args ...string) string {
		return labtest.Run(t, exec.Command("ip", append([]string{"netns", "exec", r.MustStatus().RouterNetns}, args...)...)).Stdout
	}
	entry := func() string { return atRouter("ip", "neigh", "show", fabric.VIP4.String()) }
	master, rival := linkOf("front1"), linkOf("front2")
	r.Do("cut", "front2")
	r.MustRelay("remove", "front2")
	conns := r.Connect(4)

	r.Signal("front1", "keepalived", syscall.SIGSTOP)
	link := strings.Fields(entry())[2]
	atRouter("sysctl", "net.ipv4.neigh."+link+".base_reachable_time_ms=3600000")
	atRouter("ip", "neigh", "replace", fabric.VIP4.String(), "dev", link, "lladdr", rival, "nud", "reachable")
	r.Eventually("the router sent clients to front1 again", func() bool { return strings.Contains(entry(), master) })
	r.ExpectEchoes(conns)
}

func TestAFrontThatOnlyOtherFrontsMissIsNotRemoved(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 1})
	conns := r.Connect(20)
	r.Do("kill-agent", "front2")
	r.Between("cut", "front2", "front1")
	if got := r.Relay("remove", "front2"); got.Code != 1 || !strings.Contains(got.Stderr, "may still carry packets") {
		t.Errorf("the routers still use it: %+v", got)
	}
	r.ExpectEchoes(conns)
}
