package failover_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var flow = steering.Flow{Client: netip.MustParseAddrPort("192.0.2.1:4000"), Service: netip.MustParseAddrPort("198.51.100.1:443")}

func (m *member) accept() {
	m.node.Step(m.now, handoff.Joined{Worker: 1, Port: 443, Capacity: 1})
	m.node.Step(m.now, handoff.Handshake{Flow: flow, At: m.now})
	m.node.Step(m.now, handoff.Opened{Worker: 1, Socket: 1, Flow: flow})
}

// gw2 is back after a loss of the store. gw1 was its successor, and has a TIME_WAIT that it says is the newer.
func TestATimeWaitEndsOnlyWhatBeganBeforeTheOwnersLastProof(t *testing.T) {
	for inTouch, yields := range map[time.Duration]bool{2 * time.Second: true, 0: false} {
		m := newMember(t, 2)
		m.accept()
		m.run(inTouch)

		m.now += 20 * time.Second
		m.store.Members.Gateways[1].Returning, m.store.Floor, m.store.Holdings[0].WithStragglers = true, floor, []steering.Bucket{0}
		m.watch()
		m.run(time.Second)

		if m.yieldsTo(handoff.HeldFlow{Flow: flow, State: handoff.TimeWait, Age: 2 * time.Second}) != yields {
			t.Errorf("it was in touch for %v after its socket began, and the wrong one has the tuple", inTouch)
		}
	}
}

func (m *member) yieldsTo(h handoff.HeldFlow) bool {
	for _, action := range m.node.Step(m.now, handoff.Tick{}) {
		message, _ := action.(handoff.Message)
		if list, ok := message.Body.(handoff.List); ok {
			m.node.Step(m.now, handoff.Message{From: gw(1), To: gw(2), ID: message.ID, Body: handoff.Held{Claim: list.Claim, Flows: []handoff.HeldFlow{h}}})
			actions := m.node.Step(m.now, handoff.Observed{Observations: []handoff.Observation{{Flow: h.Flow, State: handoff.Open}}})
			return slices.Contains(actions, handoff.Action(handoff.SetFlow{Flow: h.Flow, Route: steering.Route{Kind: steering.Forward, Peer: gw(1).Addr}}))
		}
	}
	m.t.Fatal("it asked for no list")
	return false
}

func TestAGatewayWhoseClockMissedItsAbsenceDoesNotListItsSocketsAsYoung(t *testing.T) {
	const absence = 20 * time.Second
	for _, hidden := range []time.Duration{0, absence} {
		m := newMember(t, 2)
		born := m.now
		m.accept()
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
