package handoff

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// withProxy replaces the node's worker with one that serves pairs.
func withProxy(capacity int) *Node {
	n, _ := withEgress(1)
	n.Step(0, Left{Worker: 1})
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: capacity, Pairs: true})
	n.Step(0, Ready{Worker: 2})
	return n
}

func TestAProxysClientTakesTheRoomOfAPairWithOrWithoutItsLeg(t *testing.T) {
	n := withProxy(10)
	n.own(n.bucketOf(theFlow), 1)
	for _, step := range []struct {
		Event
		room int
	}{
		{Opened{Worker: 2, Socket: 8, Flow: theFlow, Legs: []Leg{{9, legIn(0)}}}, 8},
		{Closed{Worker: 2, Socket: 9}, 8},
		{Occupied{Worker: 2, By: 1}, 6},
		{Closed{Worker: 2, Socket: 8}, 8},
		{Occupied{Worker: 2, By: -1}, 10},
	} {
		if n.Step(0, step.Event); n.Room()[vip.Port()] != step.room {
			t.Fatalf("after %+v it has room for %v, want %d", step.Event, n.Room(), step.room)
		}
	}
}

func TestATargetTakesNoClientForWhoseLegItHasNoRoom(t *testing.T) {
	source := withProxy(10)
	b := source.bucketOf(theFlow)
	source.own(b, 1)
	source.Step(0, Opened{Worker: 2, Socket: 9, Flow: theFlow})
	o := Offer{Claims: []steering.Claim{{Bucket: b.id, Epoch: 2}}, Demand: addDemand(nil, b.entry(theFlow))}
	for capacity, want := range map[int]bool{1: false, 2: true} {
		if _, admitted := answer(withProxy(capacity), 1, o).(Admit); admitted != want {
			t.Errorf("with room for %d sockets, the offer is admitted: %t", capacity, admitted)
		}
		// An older source asks for the client's room alone.
		n, older := withProxy(capacity), Offer{Claims: o.Claims, Demand: []Demand{{Port: vip.Port(), Conns: 1}}}
		id := answer(n, 1, older).(Admit).Handoff
		hear(n, id, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}}})
		if got := has[Adopt](n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}})); got != want {
			t.Errorf("with room for %d sockets, the client is adopted: %t", capacity, got)
		}
	}
}
