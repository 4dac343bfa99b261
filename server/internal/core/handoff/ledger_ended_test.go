package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var theEnded = Ended{Flow: theFlow, For: time.Minute, LastAck: steering.LastAck{Seq: 7 << 20, Ack: 9}}

func knowLastAck(n *Node) {
	n.lastAck = func(steering.Flow) steering.LastAck { return theEnded.LastAck }
}

// kept returns what the gate is told to answer for.
func kept(actions []Action) (all []steering.Ended) {
	for _, a := range actions {
		if keep, ok := a.(KeepEnded); ok {
			all = append(all, keep.Ended...)
		}
	}
	return all
}

func keepsTheEnded(actions []Action) bool {
	return slices.ContainsFunc(kept(actions), func(e steering.Ended) bool { return e.Flow == theFlow && e.LastAck == theEnded.LastAck })
}

func isTheEnded(e Ended) bool { return e.Flow == theFlow && e.LastAck == theEnded.LastAck }

func TestAnEndedConnectionDrawsNoResetFromATargetWithManyRoutes(t *testing.T) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	admit := offer(n, b.id, 0).(Admit)
	n.flowRoutes = maxFlowRoutes
	actions := n.Step(0, from(there, admit.Handoff, Prepare{Ended: []Ended{theEnded}}))
	if b.route.Kind != steering.InHandoff || !keepsTheEnded(actions) {
		t.Errorf("the target did %+v", actions)
	}
}

// Any client can make them, and a drain would fail before they had expired.
func TestConnectionsThatHaveEndedKeepNoBucketFromMoving(t *testing.T) {
	n := newNode(0)
	for i := range uint32(maxEnded) {
		n.ended[steering.EndedKey{Near: i}] = steering.Ended{}
	}
	b := n.bucketOf(theFlow)
	actions := n.Step(0, from(there, offer(n, b.id, 0).(Admit).Handoff, Prepare{Ended: []Ended{theEnded}}))
	if keep, _ := actions[len(actions)-1].(KeepEnded); b.route.Kind != steering.InHandoff || keep.Overflow < theEnded.For {
		t.Errorf("a full target must take the bucket, and reset nobody: it did %+v", actions)
	}
}

func TestConnectionsThatHaveEndedDoNotLengthenAFreeze(t *testing.T) {
	const many = 1000
	n := newNode(0)
	b := n.bucketOf(theFlow)
	var p Prepare
	for i := 0; len(p.Ended) < many; i++ {
		if f := nthFlow(i); n.layout.Bucket(f) == b.id {
			p.Ended = append(p.Ended, Ended{Flow: f, For: time.Minute})
		}
	}
	actions := n.Step(0, from(there, offer(n, b.id, 0).(Admit).Handoff, p))
	restore := slices.IndexFunc(actions, func(a Action) bool { _, ok := a.(Restore); return ok })
	if has[SetFlow](actions) || len(kept(actions[restore:])) != many {
		t.Errorf("they must go to the gate together, once the sockets are being made: the target did %d things", len(actions))
	}
}

// With no drain, the kernel would acknowledge that client's FIN for a minute.
func TestADrainSparesAClosedSocketWhoseClientIsSlowToClose(t *testing.T) {
	n, b := owner()
	knowLastAck(n)
	spent := Observed{Observations: []Observation{{Flow: theFlow, State: Open, Spent: true}}}
	n.Step(0, spent)
	leaveAll(n)
	for now := time.Second; now < 30*time.Second; now += time.Second {
		if has[Destroy](n.Step(now, spent)) {
			t.Fatalf("it is ended after %v, so its client's FIN will draw a reset", now)
		}
	}
	n.Step(30*time.Second, Tick{})
	s := n.sourceOf(b)
	if s == nil {
		t.Fatal("it holds up the drain")
	}
	n.Step(n.now, from(there, s.id, Admit{Handoff: 99}))
	if !slices.ContainsFunc(s.prepare().Ended, isTheEnded) {
		t.Errorf("the owner is not given its numbers: %+v", s.prepare())
	}
}

func TestEndedConnectionsMoveOnOutlastAnAgentAndExpire(t *testing.T) {
	old, b := owner()
	old.keepEnded(theEnded)
	if earlier := tryToLeave(old, b).Earlier; !slices.ContainsFunc(earlier, isTheEnded) {
		t.Errorf("the bucket leaves with %+v", earlier)
	}
	n, _ := Recover(Config{Self: here, Layout: old.layout}, 0, Leftovers{
		Ended: []steering.Ended{{Flow: theFlow, LastAck: theEnded.LastAck, Until: theEnded.For}},
	})
	if b = n.bucket(b.id); has[ForgetEnded](n.Step(theEnded.For-time.Second, Tick{})) || len(n.standsInFor(b)) != 1 {
		t.Error("a new agent has lost it")
	}
	if !has[ForgetEnded](n.Step(theEnded.For, Tick{})) || len(b.ended)+len(n.ended)+len(n.endedInTurn) > 0 {
		t.Error("it is kept for ever")
	}
}

func TestATimeWaitThatCameWithABucketOutlastsItsCession(t *testing.T) {
	n, b := owner()
	n.keepEnded(theEnded)
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}})
	n.Step(0, Flushed{n.ceding.id})
	if !b.holdsStragglers() {
		t.Error("the successor would not ask for its list")
	}
	actions := step(n, 0, NoSocket, from(there, 1, List{Claim: b.claim()}))
	if held := actions[len(actions)-1].(Message).Body.(Held); !slices.ContainsFunc(held.Ended, isTheEnded) {
		t.Errorf("a late FIN would draw a reset: it lists %+v", held)
	}
}

// Nothing but clocks could say which is the newer, and a hypervisor can hide a pause from a clock.
func TestATimeWaitAndAConnectionOnOneTupleAreBothKept(t *testing.T) {
	for _, age := range []time.Duration{0, time.Second, time.Hour} {
		const now = time.Minute
		n, b := successor(now)
		n.Step(now, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		b.entry(theFlow).born = now / 2
		held := Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: TimeWait, Age: age}}, Ended: []Ended{theEnded}}
		if actions := step(n, now, Open, from(there, b.listID, held)); !keepsTheEnded(actions) || b.entry(theFlow).state != served || len(bodies[List](actions)) == 0 {
			t.Errorf("with the holder's TIME_WAIT %v old, the owner did %+v", age, actions)
		}

		n, b = successor(now)
		knowLastAck(n)
		n.Step(now, Opened{Worker: 1, Socket: 1, Flow: theFlow}) // which has yet to report its end
		b.entry(theFlow).born = now / 2
		held = Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open, Age: age}}}
		if actions := step(n, now, TimeWait, from(there, b.listID, held)); !keepsTheEnded(actions) || !b.entry(theFlow).heldBy(there.Addr) {
			t.Errorf("with the holder's connection %v old, the owner did %+v", age, actions)
		}
	}
}

func TestASocketWithBytesToDeliverIsNeverTakenForEnded(t *testing.T) {
	n, b := owner()
	open := Observed{Observations: []Observation{{Flow: theFlow, State: Open}}}
	n.Step(0, open)
	leaveAll(n)
	for now := time.Second; now < time.Minute; now += time.Second {
		if n.Step(now, open); !b.entry(theFlow).live() {
			t.Fatalf("after %v a follow-up would destroy it", now)
		}
	}
}
