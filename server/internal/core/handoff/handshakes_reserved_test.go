package handoff

import (
	"slices"
	"testing"
	"time"
)

// The port's first client has given up, and a flood has made the gate forget the numbers of both.
func TestAClientThatFollowsAnAbandonedHandshakeHasItsTimeInAFloodedDrain(t *testing.T) {
	for syn := time.Second; syn < handshakeTimeout; syn += time.Second {
		n, b := owner()
		n.Step(0, Handshake{Flow: theFlow, Cookie: true})
		var reservedUntil, answered time.Duration // by the gate
		do := func(now time.Duration, events ...Event) (actions []Action) {
			for _, ev := range events {
				actions = append(actions, n.Step(now, ev)...)
			}
			for _, r := range actionsOf[Reserve](actions) {
				reservedUntil = r.Until
			}
			return actions
		}
		do(0, Admission{Draining: true, Limited: true})
		do(0, admitAt(n, 0, b), Flushed{7}, Dumped{Handoff: 7}, from(there, 7, Vote{}), from(there, 7, Ack{}))
		for now := time.Second; now < time.Minute; now += time.Second {
			if now == syn && now >= reservedUntil {
				answered = now
				do(now, Handshake{Flow: theFlow, Cookie: true, At: now})
			}
			if has[Destroy](do(now, from(there, 0, Recall{b.claim()}), Observed{Observations: []Observation{{Flow: theFlow}}})) {
				break
			}
		}
		if n.now != handshakeTimeout || n.now-answered < handshakeTimeout || reservedUntil != 0 {
			t.Errorf("a SYN is answered at %v and given up at %v, and its tuple is reserved until %v", answered, n.now, reservedUntil)
		}
	}
}

func TestALaterClientHasItsTimeIfNoTupleCanBeReserved(t *testing.T) {
	const syn = 2 * time.Second
	n, _ := owner()
	for i := range maxReserved {
		n.reserved[nthFlow(1000+i)] = reservation{}
	}
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	leaveAll(n)
	if has[Reserve](n.Step(syn, Handshake{Flow: theFlow, Cookie: true})) {
		t.Error("the gate has no room for that")
	}
	for now := syn; now < syn+handshakeTimeout; now += time.Second {
		if recallAll(n, now); has[Destroy](n.Step(now, Observed{Observations: []Observation{{Flow: theFlow}}})) {
			t.Fatalf("it is given up after %v", now-syn)
		}
	}
}

func TestAContestedTupleStaysReservedThoughItsHandshakeIsReset(t *testing.T) {
	const now = handshakeTimeout
	n, b := arriveAwaitedBy(t, elsewhere)
	n.Step(now, Handshake{Flow: theFlow})
	if !has[Reserve](step(n, now, HalfOpen, from(elsewhere, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}))) {
		t.Fatal("a client could begin just before the tuple is given to its holder")
	}
	if has[Reserve](n.Step(now, Observed{Observations: []Observation{{Flow: theFlow}}})) || b.entry(theFlow) != nil {
		t.Error("the next SYN would begin the wait again")
	}
	if !slices.Contains(actionsOf[Reserve](n.Step(now+reservedFor, Tick{})), Reserve{Flow: theFlow}) {
		t.Error("its room is never freed")
	}
}

// The bucket has come from a third gateway, as after its first new owner failed.
func TestSYNsForALatecomersTupleCannotHoldUpADrainAtALaterOwner(t *testing.T) {
	n, b := arriveAwaitedBy(t, elsewhere)
	for now := handshakeTimeout; now <= 2*handshakeTimeout; now += time.Second {
		n.Step(now, Handshake{Flow: theFlow, At: now})
		step(n, now, HalfOpen, from(elsewhere, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open, Age: now}}}))
	}
	if len(b.answeredBy) == 0 {
		t.Fatal("its list was not heard")
	}
	if b.route.Quiet {
		t.Error("the list is not taken, so every follow-up is refused")
	}
}
