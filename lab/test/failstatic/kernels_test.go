package failstatic

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/lab"
)

func (s *scene) dropErrands() {
	s.Check(exec.Command("ip", "netns", "exec", s.MustStatus().RouterNetns, "nft",
		"table ip deaf { chain c { type filter hook forward priority 0; udp dport 7401 @th,64,8 0xa0 drop; }; }").Run())
}

// The gateway wakes with things to say, and only that front is left to ask for a lease.
func TestAFrontsKernelConfirmsADeath(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(*scene){
		"without its daemon": func(s *scene) { s.Do("kill-agent", "front1") },
		"without the store":  func(s *scene) { s.Between("cut", "front1", "store1") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, lab.Options{Gateways: 3, Fronts: 2, Grace: 10 * time.Second})
			tap := s.Tap("gw1")
			its, others := s.Split(48, "gw1")
			cause(s)
			s.Do("kill-agent", "gw1")
			s.Do("pause", "gw1")
			for _, c := range its {
				_, err := c.Write([]byte("say this later"))
				s.Check(err)
			}
			s.Do("freeze", "gw1")
			s.AwaitDead("gw1")
			declared := time.Now()
			s.ExpectResets(its[:1])
			s.ExpectEchoes(others)

			s.Do("kill", "front2")
			s.Do("thaw", "gw1")
			time.Sleep(3 * time.Second)
			s.ExpectNothingSentAfter(tap, declared, its)
		})
	}
}

// No agent ever tells the store of a proof: gw2 takes every bucket, and has lost its own by the first.
func TestASuccessorsGateKeepsAGatewayAliveWithoutItsAgent(t *testing.T) {
	const grace = 20 * time.Second
	s := newScene(t, lab.Options{Gateways: 3, Fronts: 1, Grace: grace})
	s.MustRelay("drain", "gw3")
	its, _ := s.Split(32, "gw1")
	rule := " priority 20 from " + s.Record("gw1").Addr.String() + " blackhole"
	s.MustRelay("lab", "exec", "client1", "--", "nft", "table inet mute { chain out { type filter hook output priority 0; meta l4proto tcp drop; }; }")
	s.MustRelay(strings.Fields("lab exec gw1 -- ip rule add" + rule)...)
	s.Eventually("gw2 had published its claims", func() bool {
		census, _, err := s.Store.Census(t.Context(), uint32(s.Options().Buckets))
		return err == nil && !slices.ContainsFunc(census.Ownerships(uint32(s.Options().Buckets)), func(o placement.Ownership) bool {
			return o.Pending || o.Owner != s.before["gw2"].Peer
		})
	})
	s.Do("kill-agent", "gw2")
	s.MustRelay("lab", "exec", "client1", "--", "nft", "delete table inet mute")
	s.MustRelay("undrain", "gw3")
	time.Sleep(grace + 5*time.Second)
	s.expectAlive("gw1")
	s.ExpectEchoes(its)

	s.Do("kill", "gw1")
	s.AwaitDead("gw1")
}
