package handoff

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// withBoundWorker has worker 1 at every address, and worker 2 at the VIP alone.
func withBoundWorker() *Node {
	n := newNode(0)
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 5, VIPs: []netip.Addr{vip.Addr()}, Bound: true})
	n.Step(0, Ready{Worker: 2})
	return n
}

func TestAListenerAtEveryAddressIsNotGivenTheClientsOfOneAtTheVIP(t *testing.T) {
	source := withBoundWorker()
	b := source.bucketOf(theFlow)
	source.own(b, 1)
	source.Step(0, Opened{Worker: 2, Socket: 9, Flow: theFlow})
	o := Offer{Claims: []steering.Claim{{Bucket: b.id, Epoch: 2}}, Demand: addDemand(nil, b.entry(theFlow))}

	if refuse, _ := answer(newNode(0), 1, o).(Refuse); !strings.Contains(refuse.Reason.Text, "only one for every address") {
		t.Errorf("the other service's gateway answers %+v", refuse)
	}
	if f := newNode(0).Fitness(source.Services()); !f.Partial() {
		t.Errorf("a dry run would be told %+v", f)
	}

	for _, stops := range []bool{false, true} {
		n := withBoundWorker()
		id := answer(n, 1, o).(Admit).Handoff
		hear(n, id, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}}})
		if stops {
			n.Step(0, Retiring{Worker: 2})
		}
		actions := n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}})
		if has[Adopt](actions) == stops || !stops && onlyGroup[Adopt](t, actions).Worker != 2 {
			t.Errorf("its own worker stops after the admission: %t. The target does %+v", stops, actions)
		}
	}

	if source.Step(0, Retiring{Worker: 2}); source.roomiest(b.entry(theFlow).kind()) != nil {
		t.Error("a worker that retires would leave its clients to the other service")
	}
}
