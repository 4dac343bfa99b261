package handoff

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func quietOwner() (*Node, *bucket) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 5}}})
	return n, b
}

func copiesToAll(actions []Action, b *bucket, holders ...netip.Addr) bool {
	return slices.ContainsFunc(actions, func(a Action) bool {
		c, ok := a.(CopyTo)
		return ok && c.Bucket == b.id && c.Epoch == b.route.Epoch && slices.Equal(c.Holders, holders)
	})
}

// Both have stragglers, or await latecomers, and the agents of both have stopped.
func TestAHolderWithNoAgentDoesNotKeepTheCopiesFromAnother(t *testing.T) {
	n, b := quietOwner()
	actions := n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {elsewhere, there}}})
	for now := time.Duration(0); now <= ownerSilence; now += time.Second {
		actions = append(actions, n.Step(now, Tick{})...)
	}
	if !copiesToAll(actions, b, elsewhere.Addr, there.Addr) {
		t.Errorf("after %v the copies still go only to %v", ownerSilence, b.route.Peer)
	}
}

func TestEverySkippedGatewayGetsCopiesAndTheBucketStaysQuiet(t *testing.T) {
	n, b := quietOwner()
	actions := n.Step(0, Holders{Likely: map[steering.Bucket][]netip.Addr{b.id: {elsewhere.Addr, there.Addr}}})
	if b.route.Peer != elsewhere.Addr || !copiesToAll(actions, b, elsewhere.Addr, there.Addr) || len(n.Unlisted()) != 1 {
		t.Errorf("the route is %v, after %v", b.route, actions)
	}
}

// It was skipped, and made the offer before it had heard that it is back.
func TestAReturningGatewayGivesNoBucketAway(t *testing.T) {
	n := newNode(0)
	n.Step(0, Liveness{Returning: []netip.Addr{there.Addr}})
	if !n.checkOffer(there, Offer{Claims: []steering.Claim{{Bucket: 1, Epoch: 2}}}).Reason.Given() {
		t.Error("its offer was admitted, though another may have adopted the bucket")
	}
}

// It was skipped, and is back with a claim above its successor's, which has ceded.
func TestAReturningGatewayDisownsNoStraggler(t *testing.T) {
	n, b := quietOwner()
	n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {here}}})
	for _, unsure := range []bool{true, false} {
		n.Step(0, Liveness{Unsure: unsure})
		if r := n.checkOffer(there, Offer{Claims: []steering.Claim{{Bucket: b.id}}, FollowUp: true}); !r.Reason.Given() || r.Disowned == unsure {
			t.Errorf("with unsure=%v it said %+v", unsure, r)
		}
	}
}

// A route would let that holder's SYN-ACK out again.
func TestAHalfOpenTupleIsNotForwardedUntilEveryHolderHasAnswered(t *testing.T) {
	for _, others := range []KernelState{NoSocket, HalfOpen, Open} {
		n, b := quietOwner()
		if actions := n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {there, elsewhere}}}); !copiesToAll(actions, b, there.Addr, elsewhere.Addr) {
			t.Errorf("the gate would pass a repeat back to the first: %+v", actions)
		}
		n.Step(time.Second, Tick{})
		lists := func(holder steering.Peer, state KernelState, age time.Duration) []Action {
			return step(n, time.Second, NoSocket, from(holder, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: state, Age: age}}}))
		}
		if has[SetFlow](lists(there, HalfOpen, time.Minute)) {
			t.Fatal("it is forwarded, though its client may have connected to the other")
		}
		if !copiesToAll(lists(elsewhere, others, 30*time.Second), b) {
			t.Errorf("with the other's in state %d, the gate still has two holders", others)
		}
		if lists(there, HalfOpen, time.Minute); others == Open && !b.entry(theFlow).heldBy(elsewhere.Addr) {
			t.Errorf("the tuple's route is %+v", b.entry(theFlow).route)
		}
	}
}

// cededInAHandshake has theFlow half-open, in a bucket that there has taken.
func cededInAHandshake() (*Node, *bucket) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow})
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}})
	n.Step(0, Flushed{n.ceding.id})
	return n, b
}

func TestADrainKeepsAHandshakeUntilItsOwnerHasTakenTheList(t *testing.T) {
	const taken = time.Minute
	n, b := cededInAHandshake()
	n.Step(0, Admission{Draining: true, Limited: true})
	for now := time.Second; now <= taken+handshakeTimeout; now += time.Second {
		if now <= taken {
			step(n, now, HalfOpen, from(there, ID(now), List{Claim: b.claim()}))
		} else {
			n.Step(now, from(there, 0, Recall{b.claim()}))
		}
		if ended := has[Destroy](step(n, now, HalfOpen, Tick{})); ended != (now == taken+handshakeTimeout) {
			t.Fatalf("after %v, ended is %t", now, ended)
		}
	}
}

// The next owner would forward its tuple here, and so let its SYN-ACK out again.
func TestABucketStaysWhileAnUnheardHolderMayHaveTheClientOfItsHandshake(t *testing.T) {
	n, b := cededInAHandshake()
	n.Step(0, Liveness{Down: []netip.Addr{there.Addr}})
	n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})
	n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {there}}})
	if !n.wouldHide(b) {
		t.Error("it may move")
	}
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}})
	if n.Step(0, Handshake{Flow: neighbour(n)}); n.wouldHide(b) {
		t.Error("a later handshake holds it up too")
	}
}

// The follow-up of the one whose list is taken then says that it lacks the other flow.
func TestAListIsTakenThoughTwoHoldersHaveEachOthersStragglers(t *testing.T) {
	n, b := quietOwner()
	other := neighbour(n)
	n.sendAway(b.add(theFlow), elsewhere.Addr)
	n.sendAway(b.add(other), there.Addr)
	n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {there, elsewhere}}})
	for now := time.Second; now <= 3*time.Second; now += time.Second {
		n.Step(now, Tick{})
		step(n, now, NoSocket, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}))
		step(n, now, NoSocket, from(elsewhere, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: other, State: Open}}}))
	}
	if slices.Contains(b.unlisted, elsewhere) || !b.entry(other).heldBy(elsewhere.Addr) {
		t.Errorf("it awaits %v, and the route is %+v", b.unlisted, b.entry(other).route)
	}
}
