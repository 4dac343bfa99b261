package handoff

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestNoTargetNeedsThePortOfAFormerListener(t *testing.T) {
	source := newNode(0)
	source.Step(0, Joined{Worker: 2, Process: 2, Port: 8002, Capacity: 5})
	source.Step(0, Ready{Worker: 2})
	for _, former := range []bool{false, true, false} {
		source.Step(0, Former{Worker: 2, Is: former})
		if f := newNode(0).Fitness(source.Services()); f.Partial() == former || slices.Contains(source.FormerPorts(), 8002) != former {
			t.Errorf("former: %t. The target says %+v, and the former ports are %v", former, f, source.FormerPorts())
		}
	}
}

func TestAListenerAtEveryAddressTakesOverFromAFormerOneAtTheVIP(t *testing.T) {
	source := withBoundWorker()
	b := source.bucketOf(theFlow)
	source.own(b, 1)
	source.Step(0, Opened{Worker: 2, Socket: 9, Flow: theFlow})
	source.Step(0, Former{Worker: 2, Is: true})
	o := Offer{Claims: []steering.Claim{{Bucket: b.id, Epoch: 2}}, Demand: addDemand(nil, b.entry(theFlow))}
	if refuse, refused := answer(newNode(0), 1, o).(Refuse); refused {
		t.Errorf("another gateway answers %+v", refuse)
	}
	if source.Step(0, Retiring{Worker: 2}); source.roomiest(b.entry(theFlow).kind()) == nil {
		t.Error("no worker of its own gateway would take its client")
	}
}
