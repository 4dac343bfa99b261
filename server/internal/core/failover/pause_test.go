package failover_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAGatewayWhoseClockMissedItsAbsenceDoesNotListItsSocketsAsYoung(t *testing.T) {
	const absence = 20 * time.Second
	for _, hidden := range []time.Duration{0, absence} {
		m := newMember(t, 2)
		born := m.now
		flow := steering.Flow{Client: netip.MustParseAddrPort("192.0.2.1:4000"), Service: netip.MustParseAddrPort("198.51.100.1:443")}
		m.node.Step(born, handoff.Joined{Worker: 1, Port: 443, Capacity: 1})
		m.node.Step(born, handoff.Handshake{Flow: flow, At: born})
		m.node.Step(born, handoff.Opened{Worker: 1, Socket: 1, Flow: flow})
		m.run(2 * time.Second)

		m.now += absence - hidden
		m.store.Members.Gateways[1].Returning, m.store.Holdings[0].Claims = true, []steering.Claim{{Epoch: 2}}
		m.watch()
		m.run(time.Second)

		listed, really := m.ageInList(flow), m.now-born+hidden
		if listed < really || hidden == 0 && listed != really {
			t.Errorf("with %v hidden, a socket that is %v old is listed as %v old", hidden, really, listed)
		}
	}
}

func (m *member) ageInList(f steering.Flow) time.Duration {
	m.node.Step(m.now, handoff.Message{From: gw(1), To: gw(2), ID: 1, Body: handoff.List{Claim: steering.Claim{Epoch: 2}}})
	for _, action := range m.node.Step(m.now, handoff.Observed{Observations: []handoff.Observation{{Flow: f, State: handoff.Open}}}) {
		message, _ := action.(handoff.Message)
		if held, ok := message.Body.(handoff.Held); ok && len(held.Flows) == 1 {
			return held.Flows[0].Age
		}
	}
	m.t.Fatal("it was not listed")
	return 0
}
