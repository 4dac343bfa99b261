package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// bypass returns the record of a gateway with no agent, once a successor has gone round it.
func bypass(t *testing.T, returning bool) fleet.Gateway {
	m := newMember(t, 1)
	m.store.Members = gateways(3)
	m.store.Members.Gateways[0].Unheard, m.store.Members.Gateways[2].Returning = 1, returning
	m.store.Holdings[0].Intents = []steering.Intent{{Claim: steering.Claim{Epoch: 2}, Target: gw(3)}}
	m.watch()
	m.run(failover.ResetProof + 2*time.Second)
	return m.store.Members.Gateways[2]
}

func goDownAndReturn(g fleet.Gateway) fleet.Gateway {
	silent := failover.Report{Silent: []steering.Peer{g.Peer}}
	for _, h := range []failover.Hearing{{Report: silent}, {Heard: silent.Silent}} {
		g = failover.Verdicts([]fleet.Gateway{g}, h, failover.Evidence{Revision: 2, Fronts: map[string]*failover.Report{"front1": &h.Report}})[0].To
	}
	return g
}

func TestABypassedGatewayWantsAnEmptyBucketBackOnlyIfItWasAlsoDown(t *testing.T) {
	for wasDown, g := range map[string]fleet.Gateway{"never": bypass(t, false), "before": bypass(t, true), "after": goDownAndReturn(bypass(t, false))} {
		t.Run(wasDown, func(t *testing.T) {
			m := newMember(t, 2)
			self := &m.store.Members.Gateways[1]
			unmarked := *self
			g.Name, g.Peer = self.Name, self.Peer
			*self, m.store.Holdings[0].Claims = g, []steering.Claim{{Epoch: 2}}
			m.run(30 * time.Second)
			m.expect(steering.Route{Kind: steering.Forward, Epoch: 2, Peer: gw(1).Addr, Ceded: wasDown != "never"})
			if g.Bypassed == 0 || *self != unmarked {
				t.Errorf("its record was %+v, and is %+v", g, *self)
			}
		})
	}
}
