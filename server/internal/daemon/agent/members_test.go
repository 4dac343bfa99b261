package agent_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAGateForgetsAnAddressThatHasLeftTheFleet(t *testing.T) {
	f, _ := start(t, 2)
	s, running, stopped := f.Admin().Store(), f.Gateways[0], f.Gateways[1]
	front := fleet.Front{Name: "front1", Addr: netip.MustParseAddr("10.0.1.1"), Mode: fleet.Serving}
	expect := func(member bool) {
		t.Helper()
		for _, g := range f.Gateways {
			f.Eventually(func() error {
				if g.TakesTunnelFrom(front.Addr) != member || !g.TakesTunnelFrom(running.Addr) || !g.TakesTunnelFrom(stopped.Addr) {
					return fmt.Errorf("the gate of %s must take the gateways, and the front only while it is a member (%v)", g.Name, member)
				}
				return nil
			})
		}
	}
	check(t, s.AddFront(t.Context(), front))
	expect(true)

	stopped.StopAgent()
	all, err := s.Fronts(t.Context())
	check(t, err)
	check(t, all.Remove(t.Context(), front.Name))
	stopped.StartAgent()
	expect(false)

	check(t, s.AddFront(t.Context(), front))
	expect(true)
}
