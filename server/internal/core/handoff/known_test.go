package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A cut beyond the fronts loses the client's ACKs for 14 s, and no gateway or front can see it. A flood has made the gate forget its numbers.
func TestAFloodedDrainSparesAHandshakeThatAFaultHasDelayed(t *testing.T) {
	bug := testkit.KnownBug(t, "K19")
	n, _ := owner()
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	for now := time.Second; now < 15*time.Second; now += time.Second {
		recallAll(n, now)
		if has[Destroy](step(n, now, HalfOpen, Tick{})) {
			bug.Errorf("it is ended after %v, though its client is connected", now)
			return
		}
	}
}

func TestACrashedWorkersSocketDoesNotFailADrain(t *testing.T) {
	bug := testkit.KnownBug(t, "K20")
	const drainGivesUp = 35 * time.Second
	n, _ := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}}) // it has bytes to deliver, and no worker
	leaveAll(n)
	for now := time.Second; now <= drainGivesUp; now += time.Second {
		recallAll(n, now)
		if has[Destroy](step(n, now, Open, Tick{})) {
			t.Fatal("it was ended, with its bytes")
		}
	}
	if blockers, _ := n.Blockers(); blockers[Unattended] > 0 {
		bug.Errorf("after %v it still holds up the drain", drainGivesUp)
	}
}

// The bucket's owner lost its agent after this gateway's vote. A third gateway is being drained of a straggler.
func TestATargetInDoubtTakesOtherStragglersOfItsBucket(t *testing.T) {
	bug := testkit.KnownBug(t, "H2c")
	n, b := dormant()
	n.sendAway(b.add(nthFlow(1)), elsewhere.Addr)
	n.Step(time.Minute, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})
	b.awaitLists([]steering.Peer{there})
	if refuse := new(stragglers).check(n, elsewhere, b.claim()); refuse.Reason.Given() {
		t.Fatal(refuse.Reason)
	}
	if refuse := n.checkOffer(elsewhere, Offer{FollowUp: true, Claims: []steering.Claim{b.claim()}}); refuse.Reason.Given() {
		bug.Errorf("it refuses: %v", refuse.Reason)
	}
}

// Here it is the owner's socket that is from before a proof. With no proof at all, nothing is known to help.
func TestASilentClientOnATupleThatTwoGatewaysHaveDoesNotFailADrain(t *testing.T) {
	bug := testkit.KnownBug(t, "X12c")
	d := newDuel(0)
	if d.b.soleAt = d.now + 1; d.rounds(30) != theHolder {
		bug.Errorf("the holder's socket cannot move until TCP has ended one of the two")
	}
}
