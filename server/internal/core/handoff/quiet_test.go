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

func TestANewerTimeWaitBeatsTheOwnersAbandonedConnection(t *testing.T) {
	n, b := owner()
	n.Step(time.Minute, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 1029}}, SoleAt: 2 * time.Second}) // it is back, and raises its claim
	e := b.add(theFlow)
	e.state, e.born, b.askedAt = served, time.Second, time.Minute
	if n.winner(b, HeldFlow{theFlow, TimeWait, time.Second}, there, kernelStates{theFlow: Open}) != theHolder {
		t.Errorf("nothing is left to acknowledge the client's last FIN again")
	}
}
