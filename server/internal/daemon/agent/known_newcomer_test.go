package agent_test

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// The newcomer is the only successor to be had, so no other can take its share first.
func TestAGateTakesCopiesFromASuccessorThatJoinedWhileItsAgentWasStopped(t *testing.T) {
	bug := testkit.KnownBug(t, "H61")
	f, _ := start(t, 1)
	s, old := f.Admin().Store(), f.Gateways[0]
	old.StopAgent()
	newcomer := f.Join()

	// There are no fronts here, so the test gives their verdict on a cut.
	f.Eventually(func() error {
		members, err := s.Members(t.Context())
		g, _ := members.Named(old.Name)
		if err != nil || g.Unheard != 0 {
			return err
		}
		evidence, err := s.Evidence(t.Context(), g)
		if err != nil {
			return err
		}
		unheard := g
		unheard.Unheard = evidence.Revision
		return s.Record(t.Context(), failover.Verdict{From: g, To: unheard}, evidence)
	})
	f.Eventually(func() error {
		members, err := s.Members(t.Context())
		if err != nil {
			return err
		}
		g, _ := members.Named(newcomer.Name)
		held, err := s.Holdings(t.Context(), g.Peer, agenttest.Buckets)
		if err == nil && len(held.Claims) == 0 {
			return errors.New("the newcomer has inherited nothing")
		}
		return err
	})
	if !old.TakesTunnelFrom(newcomer.Addr) {
		bug.Errorf("the gate of %s drops its successor's copies, so its %d clients wait for its agent", old.Name, len(old.Connections()))
	}
}
