package fronts

import (
	"slices"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

var hosts = []string{"gw1", "gw2", "gw3"}

func threeHosts(o lab.Options) lab.Options {
	o.Gateways, o.Fronts, o.Stores = len(hosts), lab.OnGateways, lab.OnGateways
	return o
}

func eachThreeHostFleet(t *testing.T, test func(*site)) {
	t.Parallel()
	for name, o := range map[string]lab.Options{"health checks": {}, "BGP": withRouters(lab.Options{}), "keepalived": {Keepalived: true, Firewall: true}} {
		t.Run(name, func(t *testing.T) { test(start(t, threeHosts(o))) })
	}
}

func TestThreeHostsAreRolledWhole(t *testing.T) {
	eachThreeHostFleet(t, func(s *site) {
		if result, mostOff := s.rollAll("--parallel", "3", "--reserve", "1"); !slices.Equal(result.Patched, hosts) || mostOff != 1 {
			s.t.Errorf("%+v, with %d off at once", result, mostOff)
		}
		s.expectShares(hosts...)
		for _, name := range hosts {
			if f := s.front(name); f.State != "serving" {
				s.t.Errorf("status says %+v", f)
			}
		}
	})
}

// With the other two off it has no store, and no front but its own to keep its lease.
func TestOneHostServesAlone(t *testing.T) {
	eachThreeHostFleet(t, func(s *site) {
		codes := make([]int, len(hosts))
		var draining sync.WaitGroup
		for i, name := range hosts {
			draining.Go(func() { codes[i] = s.Relay("drain", name).Code })
		}
		draining.Wait()
		if !slices.Equal(slices.Sorted(slices.Values(codes)), []int{0, 0, 1}) {
			s.t.Fatalf("the drains ended with %v", codes)
		}
		last := slices.Index(codes, 1)
		s.Do("kill", slices.Delete(slices.Clone(hosts), last, last+1)...)
		s.staysRouted(hosts[last])
		s.AwaitService()
	})
}

func TestARollLeavesTheStoreItsMajority(t *testing.T) {
	s := start(t, threeHosts(lab.Options{Keepalived: true}))
	s.Between("kill-agent", "gw3", "store")
	s.refused("majority", "roll", "gw1", "--exec", "echo the hook ran; false")
	if g := s.Gateway("gw1"); g.State != "serving" {
		t.Errorf("gw1 is left %s", g.State)
	}
	s.MustRelay("roll", "--abandon")
	s.rollAll("gw3") // which has no healthy member to lose
	s.rollAll()
}

const deafToVRRP = "table ip deaf { chain input { type filter hook input priority 0; ip protocol vrrp drop; }; }"

func TestTwoKeepalivedMastersAreHarmless(t *testing.T) {
	s := start(t, threeHosts(lab.Options{Keepalived: true}))
	senders := s.watchSenders(hosts...)
	for _, name := range hosts {
		s.nft(name, deafToVRRP)
	}
	s.awaitRoute(hosts...)
	s.staysRouted(hosts...) // meanwhile each tells the router, again and again, that the VIPs are its own
	s.MustRelay("move", "--from", "gw1", "--count", "10")
	s.MustRelay("drain", "gw2")
	s.Do("kill", "gw2")
	s.awaitRoute("gw1", "gw3")

	s.nft("gw1", "delete table ip deaf")
	s.nft("gw3", "delete table ip deaf")
	s.Eventually("one master was left", func() bool { return len(s.routed()) == 1 })
	s.clients.Check()
	senders()
}

func TestAHostThatLosesPowerCostsOnlyItsOwnConnections(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]lab.Options{"BGP": {Routers: 2}, "keepalived": {Keepalived: true}} {
		t.Run(name, func(t *testing.T) {
			o.Workers, o.EchoOnly = 1, true
			r := rig.Start(t, threeHosts(o))
			entries, err := r.RoutedFronts()
			r.Check(err)
			lost, kept := r.Split(64, entries[0])
			r.Do("kill", entries[0])
			r.AwaitService()
			r.ExpectEchoes(kept)
			r.Do("restart", entries[0])
			r.ExpectResets(lost)
			r.ExpectEchoes(kept)
		})
	}
}

func (s *site) nft(node, script string) {
	s.t.Helper()
	if out, err := s.Command(node, "nft", script).CombinedOutput(); err != nil {
		s.t.Fatalf("nft on %s: %v: %s", node, err, out)
	}
}
