package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The bucket's owner lost its agent after this gateway's vote. A third gateway is being drained of a straggler.
func TestATargetInDoubtTakesOtherStragglersOfItsBucket(t *testing.T) {
	n, b := dormant()
	n.sendAway(b.add(nthFlow(1)), elsewhere.Addr)
	n.Step(time.Minute, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})
	b.awaitLists([]steering.Peer{there})
	if refuse := new(stragglers).check(n, elsewhere, b.claim()); refuse.Reason.Given() {
		t.Fatal(refuse.Reason)
	}
	if refuse := n.checkOffer(elsewhere, Offer{FollowUp: true, Claims: []steering.Claim{b.claim()}}); refuse.Reason.Given() {
		t.Errorf("it refuses: %v", refuse.Reason)
	}
}

func TestTwoFollowUpsOfOneBucketAreDecidedApartAfterARestart(t *testing.T) {
	old, was := owner()
	flows := map[ID]steering.Flow{7: nthFlow(1), 8: nthFlow(2)}
	for i := 3; old.bucketOf(flows[8]) != was; i++ {
		flows[8] = nthFlow(i)
	}
	n, _ := Recover(Config{Self: here, Layout: old.layout}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{was.id: was.route},
		Flows:   map[steering.Flow]steering.Route{flows[7]: {Kind: steering.InHandoff, Slot: 1}, flows[8]: {Kind: steering.InHandoff, Slot: 2}},
		Records: map[steering.Slot]steering.Record{1: {Phase: steering.Dormant, ID: 7, Peer: there}, 2: {Phase: steering.Dormant, ID: 8, Peer: elsewhere}},
		Sockets: []Observation{{Flow: flows[7], State: Open}, {Flow: flows[8], State: Open}},
	})
	hear(n, 7, Decision{Commit: true})
	n.Step(0, Settled{7})
	b := n.bucket(was.id)
	if e := b.entry(flows[7]); e == nil || e.route.Kind != steering.Unknown {
		t.Errorf("the one that was committed is %+v", e)
	}
	if e := b.entry(flows[8]); e == nil || e.route.Kind != steering.InHandoff || !b.busy {
		t.Errorf("the other is %+v, and its bucket busy = %t", e, b.busy)
	}
}
