package fronts

import (
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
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
