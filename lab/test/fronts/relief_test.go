package fronts

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAFrontWhoseProbesAreDroppedDoesNotTakeThatForAnotherRoute(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 1}), t: t}
	status, idle := s.MustStatus(), s.Connect(32)
	drop := func(match string) {
		s.nft("router1", "table inet deaf { chain c { type filter hook forward priority 0; "+match+" drop; }; }")
	}
	drop("udp dport 9")
	s.MustRelay("drain", "front1")
	s.MustRelay("undrain", "front1")

	s.Signal("front2", "bird", syscall.SIGTERM)
	s.Eventually("front1 had the only route", func() bool { return s.Routed("front1") && !s.Routed("front2") })
	s.ExpectEchoes(idle)
	for _, match := range []string{"udp dport 9", "ip saddr " + status.Node("front1").Addrs[0].String() + " ip daddr " + status.VIP4.String()} {
		drop(match)
		s.refused("not safe to power off", "drain", "front1", "--within", "5s")
		s.ExpectEchoes(idle)
	}
}

// Clients' own packets show that the other front has taken over.
func TestABusyFrontIsDrainedInANetworkThatPassesNoProbe(t *testing.T) {
	s := start(t, lab.Options{Gateways: 1, Fronts: 2, Routers: 1})
	from := s.MustStatus().Node("front1").Addrs
	s.nft("router1", fmt.Sprintf("table inet deaf { chain c { type filter hook forward priority 0; ip saddr %v ip daddr %v drop; ip6 saddr %v drop; }; }", from[0], s.MustStatus().VIP4, from[1]))
	s.MustRelay("drain", "front1", "--within", "15s")
	s.Do("kill", "front1")
	s.clients.Check()
}

// The router passes only TCP, and has the IPv6 VIP by front1 alone.
func TestAFrontStaysForOneAddressThoughItsDatagramsAreDropped(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 1}), t: t}
	status, idle := s.MustStatus(), s.Connect(32)
	s.nft("router1", "table inet deaf { chain c { type filter hook forward priority 0; udp dport 9 drop; }; }")
	s.Check(s.Command("router1", "ip", "-6", "route", "add", status.VIP6.String(), "via", status.Node("front1").Addrs[1].String(), "dev", "eth0", "onlink", "metric", "1").Run())
	s.ExpectEchoes(idle)
	s.refused("packets still arrive", "drain", "front1", "--within", "8s")
	s.ExpectEchoes(idle)
}

// router2 knows only front1, and no packet of front1's goes through it.
func TestALeavingFrontStaysForARouterThatItDoesNotUse(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 2}), t: t}
	status := s.MustStatus()
	s.Connect(32)
	routesBy := func(front string) bool {
		routes, err := s.Command("router2", "ip", "route", "show", status.VIP4.String()).Output()
		s.Check(err)
		return slices.Contains(strings.Fields(string(routes)), status.Node(front).Addrs[0].String())
	}
	s.Between("cut", "router2", "front2")
	s.Eventually("router2 knew only front1", func() bool { return routesBy("front1") && !routesBy("front2") })
	from := status.Node("front1").Addrs
	s.nft("router2", fmt.Sprintf("table inet unused { chain c { type filter hook forward priority 0; ip saddr %v drop; ip6 saddr %v drop; }; }", from[0], from[1]))
	s.refused("has no session with another front", "drain", "front1", "--within", "8s")
	if !routesBy("front1") {
		t.Fatal("the drain withdrew the only route of router2")
	}
	s.Between("heal", "router2", "front2")
	s.Eventually("router2 knew front2", func() bool { return routesBy("front2") })
	s.MustRelay("drain", "front1")
}

// The router has the IPv6 VIP by front1 alone, and drops every probe for it. No client has come yet.
func TestAFrontStaysForAnAddressWhoseProbesAreAllDropped(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 1}), t: t}
	status := s.MustStatus()
	from := status.Node("front1").Addrs[1].String()
	s.nft("router1", "table inet deaf { chain c { type filter hook forward priority 0; ip6 saddr "+from+" drop; }; }")
	s.Check(s.Command("router1", "ip", "-6", "route", "add", status.VIP6.String(), "via", from, "dev", "eth0", "onlink", "metric", "1").Run())
	s.refused("none of its probes for "+status.VIP6.String(), "drain", "front1", "--within", "8s")
	s.ExpectEchoes(s.Connect(32))
}

// To the fronts, router2 is like a route server.
func TestALeavingFrontStaysForARouterThatIgnoresTheOtherAndDropsItsProbes(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 2}), t: t}
	status := s.MustStatus()
	from := status.Node("front1").Addrs
	s.Check(s.Command("router2", "ip", "route", "add", status.VIP4.String(), "via", from[0].String(), "dev", "eth0", "onlink", "metric", "1").Run())
	s.nft("router2", fmt.Sprintf("table inet deaf { chain c { type filter hook forward priority 0; ip saddr %v drop; ip6 saddr %v drop; }; }", from[0], from[1]))
	s.refused("the router "+status.Node("router2").Addrs[0].String()+" passes no probe", "drain", "front1", "--within", "15s")
}

// router2 speaks no BGP, sends to front1 alone, and drops its probes. Its clients are idle, and front1's daemon has restarted since they spoke.
func TestALeavingFrontStaysForAStaticRouterThatDropsItsProbes(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 2}), t: t}
	status := s.MustStatus()
	from, router := status.Node("front1").Addrs, status.Node("router2").Addrs[0].String()
	for i, vip := range []string{status.VIP4.String(), status.VIP6.String()} {
		s.Check(s.Command("router2", "ip", "route", "add", vip, "via", from[i].String(), "dev", "eth0", "onlink", "metric", "1").Run())
	}
	s.nft("router2", fmt.Sprintf("table inet deaf { chain c { type filter hook forward priority 0; ip saddr %v drop; ip6 saddr %v drop; }; }", from[0], from[1]))
	idle := s.Connect(64)
	s.Signal("router2", "bird", syscall.SIGTERM) // only now, since the lab has no other way to send it clients
	s.Do("kill-agent", "front1")
	s.Do("restart-agent", "front1")
	s.refused("the router "+router+" has sent it packets", "drain", "front1", "--within", "10s")
	s.ExpectEchoes(idle)

	// One that is gone has no clients to lose.
	s.Do("kill", "router2")
	s.MustRelay("drain", "front1", "--within", "20s")
}

// front1 has had the same packets as if router2 did not exist.
func TestALeavingFrontStaysForAStaticRouterThatHasNeverSentToIt(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 2}), t: t}
	bug := testkit.KnownBug(t, "V32c")
	status := s.MustStatus()
	from := status.Node("front1").Addrs
	s.Signal("router2", "bird", syscall.SIGTERM)
	s.Do("kill", "front1")
	s.Do("restart", "front1")
	s.Eventually("front1 was back", func() bool { return s.Routed("front1") })
	s.Check(s.Command("router2", "ip", "route", "add", status.VIP4.String(), "via", from[0].String(), "dev", "eth0", "onlink", "metric", "1").Run())
	s.nft("router2", fmt.Sprintf("table inet deaf { chain c { type filter hook forward priority 0; ip saddr %v drop; ip6 saddr %v drop; }; }", from[0], from[1]))
	if s.Relay("drain", "front1", "--within", "15s").Code == 0 {
		bug.Errorf("the drain exited 0, though router2 sends to front1 alone")
	}
}

// A firewall sends nothing back by the link that it came on, and nor does a neighbour that forwards only for its containers.
func TestAnIdleMasterIsDrainedBehindARouterThatTurnsNoPacketRound(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Keepalived: true}), t: t}
	s.Eventually("one front had the VIPs", func() bool { return s.Routed("front1") != s.Routed("front2") })
	master, idle := "front1", s.Connect(8)
	if s.Routed("front2") {
		master = "front2"
	}
	rule := fmt.Sprintf("table inet wall { chain c { type filter hook forward priority 0; iifname %[1]s oifname %[1]s drop; }; }", fabric.Bridge)
	onRouter := func(argv ...string) {
		s.Check(exec.Command("ip", append([]string{"netns", "exec", s.MustStatus().RouterNetns}, argv...)...).Run())
	}
	onRouter("nft", rule)

	// Its answer to a ping must show that it has followed the address.
	link := strings.Fields(labtest.Run(t, s.Command(master, "ip", "-brief", "link", "show", fabric.NodeLink)).Stdout)[2]
	onRouter("ip", "neigh", "replace", fabric.VIP4.String(), "dev", fabric.Bridge, "lladdr", link, "nud", "permanent")
	s.refused("not safe to power off", "drain", master, "--within", "6s")
	onRouter("ip", "neigh", "del", fabric.VIP4.String(), "dev", fabric.Bridge)

	s.MustRelay("drain", master, "--within", "10s")
	s.Do("kill", master)
	s.ExpectEchoes(idle)
}

// A front takes no note of a host that routes for nobody, though that may have a route of its own.
func TestALeavingFrontStaysForANeighbourWithAStaticRoute(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 1}), t: t}
	bug := testkit.KnownBug(t, "V32c")
	status := s.MustStatus()
	s.Connect(16)
	s.Check(s.Command("store1", "ip", "route", "add", status.VIP4.String(), "via", status.Node("front1").Addrs[0].String()).Run())
	s.Check(s.Command("store1", "timeout", "30", "bash", "-c", fmt.Sprintf("exec 3<>/dev/tcp/%v/7000; echo a >&3; read -u 3", status.VIP4)).Run())
	if s.Relay("drain", "front1", "--within", "15s").Code == 0 {
		bug.Errorf("the drain exited 0, though store1 sends to front1 alone")
	}
}

func TestARouterThatNoLongerRoutesToTheFleetHoldsUpNoDrain(t *testing.T) {
	s := &site{Rig: rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Routers: 2}), t: t}
	bug := testkit.KnownBug(t, "V32d")
	status := s.MustStatus()
	vip := status.VIP4.String()
	s.Check(s.Command("router1", "ip", "route", "add", vip, "via", status.Node("front1").Addrs[0].String(), "dev", "eth0", "onlink", "metric", "1").Run())
	s.Check(s.Command("store1", "ip", "route", "add", vip, "via", status.Node("router1").Addrs[0].String()).Run())
	s.Connect(16)
	s.Check(s.Command("store1", "timeout", "30", "bash", "-c", fmt.Sprintf("exec 3<>/dev/tcp/%v/7000; echo a >&3; read -u 3", vip)).Run())
	s.Check(s.Command("store1", "ip", "route", "del", vip).Run())
	s.Signal("router1", "bird", syscall.SIGTERM)
	s.Check(s.Command("router1", "ip", "route", "replace", "unreachable", vip, "metric", "1").Run())
	if r := s.Relay("drain", "front1", "--within", "10s"); r.Code != 0 {
		bug.Errorf("the drain failed: %s", r.Stderr)
	}
}
