package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A cut beyond the fronts loses the client's ACKs for 14 s, and no gateway or front can see it.
func TestADrainSparesAHandshakeThatAFaultHasDelayed(t *testing.T) {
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
	n.Step(0, Observed{[]Observation{{Flow: theFlow, State: Open}}}) // it has bytes to deliver, and no worker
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

// The gate answers a SYN after the agent last read its notes, and before the agent has fenced the tuple.
func TestAVerdictSparesAHandshakeThatBeginsAsItIsCarriedOut(t *testing.T) {
	bug := testkit.KnownBug(t, "W29f")
	n, b := owner()
	n.Step(0, Observed{[]Observation{{Flow: theFlow, State: TimeWait}}})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 6)
	step(n, 0, TimeWait, from(there, 1, List{Claim: b.claim()}))
	verdict := from(there, 2, List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}})
	step(n, time.Millisecond, TimeWait, verdict) // the kernel is asked just before the SYN
	step(n, 2*time.Millisecond, HalfOpen, Handshake{Flow: theFlow, At: time.Millisecond})
	if e := b.entry(theFlow); e == nil || !e.pinned() {
		bug.Errorf("the verdict on a TIME_WAIT has cut off a handshake, whose client may be connected")
	}
}

// The follow-up has frozen the tuple as one that has ended, before the worker's report is read.
func TestALateCookieThatComesBackAsAFollowUpBeginsKeepsItsConnection(t *testing.T) {
	bug := testkit.KnownBug(t, "W29f")
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	leaveAll(n)
	n.Step(0, Admission{})
	const now = 2 * handshakeTimeout
	step(n, now, NoSocket, Tick{})
	n.Step(now, Tick{})
	n.Step(now, from(there, n.sources[0].id, Admit{Handoff: 7}))
	if e := b.entry(theFlow); e.route.Kind != steering.InHandoff {
		t.Fatalf("its route is %+v", e.route)
	}
	if n.Step(now, Opened{Worker: 1, Socket: 1, Flow: theFlow}); b.entry(theFlow).state != served {
		bug.Errorf("the follow-up says that it has ended, and its client is reset")
	}
}

func TestASuccessorWhoseAgentDiesInAHandoffKnowsTheFirstOwner(t *testing.T) {
	bug := testkit.KnownBug(t, "K25c")
	n, b := successor(0)
	n.Step(0, Intend{Moves: []Move{{b.id, elsewhere}}})
	stored(n)
	actions := n.Step(0, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	actions = append(actions, n.Step(0, from(elsewhere, n.sources[0].id, Admit{Handoff: 7}))...)
	n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, leftBy(actions))
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 7}, there}}})
	n.Step(0, Flushed{n.ceding.id})
	if n.wantsBack(n.bucket(b.id)) {
		bug.Errorf("it asks the gateway that it stood in for")
	}
}
