package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The owner would go on offering the bucket for 30 s, to a host that may be off.
func TestADrainedGatewayAsksForNoBucketBack(t *testing.T) {
	for closed, want := range map[reason.Reason]bool{{}: true, reason.NotServing.Because("it is drained"): false} {
		ceded := map[steering.Bucket]steering.Route{0: {Kind: steering.Forward, Epoch: 2, Peer: there.Addr, Ceded: true}}
		n, _ := Recover(Config{Self: here, Layout: steering.Layout{Buckets: 1}}, 0, Leftovers{Buckets: ceded})
		n.Step(0, Admission{Closed: closed})
		actions := n.Step(0, Message{From: there, To: here, Body: Recall{steering.Claim{Epoch: 2}}})
		asks := slices.ContainsFunc(actions, func(a Action) bool {
			m, _ := a.(Message)
			held, _ := m.Body.(Held)
			return held.Reclaim
		})
		if asks != want {
			t.Errorf("closed for %q, it did %+v", closed, actions)
		}
	}
}

func TestASuccessorWhoseAgentRestartsLeavesTheFirstOwnerItsBucket(t *testing.T) {
	n, b := successor(0)
	var noted NoteStandIns
	for _, a := range n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, elsewhere}}}) {
		if note, ok := a.(NoteStandIns); ok {
			noted = note
		}
	}
	n.Step(0, Flushed{n.ceding.id})
	n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, Leftovers{Buckets: map[steering.Bucket]steering.Route{b.id: b.route}, StandIns: noted.StandIns})
	if slices.ContainsFunc(n.Step(0, from(there, 0, Recall{steering.Claim{Bucket: b.id, Epoch: 7}})), func(a Action) bool {
		m, _ := a.(Message)
		held, _ := m.Body.(Held)
		return held.Reclaim
	}) {
		t.Errorf("it asks the gateway that it stood in for, whose connections will move")
	}
}

func TestAnOldStandInIsForgottenWhenTheBucketIsCededAgain(t *testing.T) {
	n, b := owner()
	n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: b.route}, StandIns: StandIns{there.Addr: {b.id}},
	})
	if !slices.ContainsFunc(n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}}), func(a Action) bool {
		note, ok := a.(NoteStandIns)
		return ok && len(note.StandIns) == 0
	}) {
		t.Error("its next agent would not ask for its own bucket back")
	}
}

func TestASuccessorWhoseAgentRestartedBeforeItCededKnowsTheFirstOwner(t *testing.T) {
	n, b := successor(0)
	n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, Leftovers{Buckets: map[steering.Bucket]steering.Route{b.id: b.route}})
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 7}, there}}})
	n.Step(0, Flushed{n.ceding.id})
	if n.wantsBack(n.bucket(b.id)) {
		t.Error("it would ask the gateway that it stood in for")
	}
}

// leftBy returns what an agent leaves if it dies after these actions.
func leftBy(actions []Action) Leftovers {
	left := Leftovers{Buckets: map[steering.Bucket]steering.Route{}, Records: map[steering.Slot]steering.Record{}}
	for _, action := range actions {
		switch a := action.(type) {
		case SetRecord:
			left.Records[a.Slot] = a.Record
		case SetBucket:
			left.Buckets[a.Bucket] = a.Route
		case NoteStandIns:
			left.StandIns = a.StandIns
		}
	}
	return left
}

func TestASuccessorWhoseAgentDiesWhileItCedesKnowsTheFirstOwner(t *testing.T) {
	n, b := successor(0)
	left := leftBy(n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, elsewhere}}}))
	n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, left)
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 7}, there}}})
	n.Step(0, Flushed{n.ceding.id})
	if n.wantsBack(n.bucket(b.id)) {
		t.Error("it would ask the gateway that it stood in for")
	}
}

// A cancel stops between buckets. One that has gone is finished, or its stragglers would depend on two hosts for good.
func TestAStragglerFollowsItsBucketThoughTheDrainIsCancelled(t *testing.T) {
	n, _ := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	leaveAll(n)
	n.Step(0, Admission{})
	if !slices.ContainsFunc(n.Step(time.Second, Tick{}), func(a Action) bool {
		m, _ := a.(Message)
		offer, _ := m.Body.(Offer)
		return offer.FollowUp && len(offer.Demand) > 0
	}) {
		t.Error("it is not offered to its bucket's new owner")
	}
}

// One that is drained as it returns, and rebooted, is never seen to be down.
func TestNoBucketIsOwedToTheDead(t *testing.T) {
	n, b := owner()
	n.Step(0, from(there, 0, Held{Claim: b.claim(), Reclaim: true}))
	intends := func(now time.Duration) bool {
		n.Step(now, Tick{})
		h, _ := n.Holdings()
		return len(h.Intents) > 0
	}
	if n.Step(0, Died{Peers: []steering.Peer{elsewhere}}); !intends(time.Second) {
		t.Fatal("it does not mean to give the bucket back")
	}
	n.Step(time.Second, Died{Peers: n.Partners()})
	if intends(2 * time.Second) {
		t.Error("it still means to, so each census has it inherit its own bucket again")
	}
	if left := n.Partners(); len(left) > 0 {
		t.Errorf("it still waits for %v", left)
	}
}

func TestASuccessorWhoseAgentDiesInAHandoffKnowsTheFirstOwner(t *testing.T) {
	n, b := successor(0)
	n.Step(0, Intend{Moves: []Move{{b.id, elsewhere}}})
	stored(n)
	actions := n.Step(0, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	actions = append(actions, n.Step(0, from(elsewhere, n.sources[0].id, Admit{Handoff: 7}))...)
	n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, leftBy(actions))
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 7}, there}}})
	n.Step(0, Flushed{n.ceding.id})
	if n.wantsBack(n.bucket(b.id)) {
		t.Errorf("it asks the gateway that it stood in for")
	}
}

// afterABypass returns what a gateway with a client does, when it first hears from that bucket's new owner.
func afterABypass() (asksBack, sendsClient bool) {
	n, b := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}, OnlyBypassed: true})
	actions := slices.Clone(n.Step(0, Flushed{n.ceding.id}))
	actions = append(actions, n.Step(0, from(there, 0, Recall{b.claim()}))...)
	for _, a := range append(actions, n.Step(time.Second, Tick{})...) {
		m, _ := a.(Message)
		held, _ := m.Body.(Held)
		offer, _ := m.Body.(Offer)
		asksBack, sendsClient = asksBack || held.Reclaim, sendsClient || len(offer.Demand) > 0
	}
	return asksBack, sendsClient
}

func TestABypassedGatewayKeepsItsOwnClients(t *testing.T) {
	if _, sendsClient := afterABypass(); sendsClient {
		t.Error("they move, though no command named it")
	}
}

func TestABypassedGatewayTakesBackABucketInWhichItHasClients(t *testing.T) {
	if asksBack, _ := afterABypass(); !asksBack {
		t.Error("the bucket stays split")
	}
}
