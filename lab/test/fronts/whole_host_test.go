package fronts

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
)

func TestADrainDoesNotCostTheStoreItsMajorityUnawares(t *testing.T) {
	s := start(t, threeHosts(lab.Options{Routers: 1}))
	if r := s.Relay("drain", "gw1"); r.Code != 0 || strings.Contains(r.Stderr, "majority") {
		t.Fatalf("the first drain: %+v", r)
	}
	if r := s.Relay("drain", "gw2"); r.Code != 0 || !strings.Contains(r.Stderr, "loses its majority") {
		t.Errorf("a second, while the first host is on: %+v", r)
	}
	s.Do("kill", "gw1")
	s.refused("would not finish", "drain", "gw2", "--dry-run")
	s.refused("not safe to power off", "drain", "gw2")
	s.Do("restart", "gw1")
	s.MustRelay("drain", "gw2")
	s.clients.Check()
}

func TestAResumedRollLeavesTheStoreItsMajority(t *testing.T) {
	s := start(t, threeHosts(lab.Options{Routers: 1}))
	s.refused("hook failed", "roll", "gw1", "--exec", "false")
	s.Do("kill-agent", "gw1")
	s.Between("kill-agent", "gw3", "store")
	s.refused("majority", "roll", "--resume", "--exec", "false")
}

func TestAHostWithTwoNamesIsDrainedWhole(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 2, Routers: 1})
	node := filepath.Join(s.Dir(), "nodes/gw1")
	stores, _ := s.Access()
	s.Check(s.Promote("gw1", lab.Front))
	edge := s.Command("gw1", filepath.Join(s.Options().BinDir, "relay"), "front", "--config", os.DevNull, "--name", "edge1", "--metrics", "off",
		"--addr", s.MustStatus().Node("gw1").Addrs[0].String(), "--store", stores[0].String(), "--certs", node+"/certs", "--pin-dir", node+"/run/bpf")
	s.Check(edge.Start()) // it ends with the node
	s.Eventually("edge1 served", func() bool {
		var o admin.Overview
		s.RelayJSON(&o, "status")
		return slices.ContainsFunc(o.Fronts, func(f admin.FrontStatus) bool { return f.Name == "edge1" && f.State == "serving" })
	})
	s.refused("one name", "roll", "--exec", "false")
	for _, name := range []string{"edge1", "gw1"} {
		s.MustRelay("drain", name)
		if g, f := s.Gateway("gw1"), s.front("edge1"); g.State != "drained" || f.State != "drained" {
			t.Errorf("after a drain of %s, the gateway is %s and the front %s", name, g.State, f.State)
		}
		s.MustRelay("undrain", name)
	}
	s.clients.Check()
}
