package handoff

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAListenerAtTheVIPIsNotGivenTheClientsOfOneAtEveryAddress(t *testing.T) {
	source := withBoundWorker()
	source.worker(1).wildcard = true
	b := source.bucketOf(theFlow)
	source.own(b, 1)
	source.Step(0, Opened{Worker: 1, Socket: 9, Flow: theFlow})
	o := Offer{Claims: []steering.Claim{{Bucket: b.id, Epoch: 2}}, Demand: addDemand(nil, b.entry(theFlow))}

	stranger := withBoundWorker()
	stranger.Step(0, Left{Worker: 1})
	if refuse, _ := answer(stranger, 1, o).(Refuse); !strings.Contains(refuse.Reason.Text, "no worker for every address") {
		t.Errorf("the other service's gateway answers %+v", refuse)
	}
	if f := stranger.Fitness(source.Services()); !f.Partial() {
		t.Errorf("a dry run would be told %+v", f)
	}
	if source.Step(0, Retiring{Worker: 1}); source.roomiest(b.entry(theFlow).kind()) != nil {
		t.Error("a worker that retires would leave its clients to the other service")
	}

	o.Demand = append(o.Demand, Demand{Port: vip.Port(), VIP: vip.Addr(), Bound: true, Conns: 1})
	for wildcard, want := range map[bool]WorkerID{true: 1, false: 2} {
		n := withBoundWorker()
		id := answer(n, 1, o).(Admit).Handoff
		hear(n, id, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1, Wildcard: wildcard}}})
		if adopt := onlyGroup[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}})); adopt.Worker != want {
			t.Errorf("in a handoff with clients of both, one of worker %d goes to worker %d", want, adopt.Worker)
		}
	}
}
