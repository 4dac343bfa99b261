package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The owner has seen no socket. A SYN may make one at any time until the tuple is fenced, so it must look again before it destroys.
func TestAnOwnerSparesARequestSocketThatBeginsAsItYieldsItsTuple(t *testing.T) {
	n, b := quietOwner()
	n.become(b.add(theFlow), unattended)
	n.out = nil
	n.yieldTuple(b, HeldFlow{theFlow, Open, time.Second}, there)
	if has[Destroy](n.out) && !has[Look](n.out) {
		t.Errorf("it destroys whatever has the tuple by then: %+v", n.out)
	}
}

// The agent has decided for the holder. It may be paused, and a SYN be answered, before it writes the fence.
func TestAHandshakeFromJustBeforeTheFenceKeepsItsTuple(t *testing.T) {
	for _, used := range []bool{false, true} {
		for _, pause := range []time.Duration{time.Millisecond, time.Minute} {
			now := time.Second
			n, b := successor(now)
			if used {
				n.become(b.add(theFlow), unattended)
			}
			actions := n.Step(now, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{theFlow, Open, now}}}))
			if has[Look](actions) {
				actions = n.Step(now, Observed{[]Observation{{Flow: theFlow, State: TimeWait}}})
			}
			if !b.entry(theFlow).heldBy(there.Addr) {
				t.Fatalf("it has not yielded: %+v", actions)
			}
			now += pause
			actions = append(actions, n.Step(now, Handshake{Flow: theFlow, At: now})...)
			actions = append(actions, n.Step(now, Flushed{})...)
			if e := b.entry(theFlow); has[Destroy](actions) || e.route.Kind != steering.Unknown || e.state != handshaking || !b.route.Quiet {
				t.Errorf("used before = %t, paused for %v: %+v", used, pause, actions)
			}
		}
	}
}

func TestASynAckFromLongAfterTheFenceTakesNoTupleBack(t *testing.T) {
	n, b := successor(time.Second)
	n.Step(time.Second, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}))
	n.Step(2*time.Second, Tick{})
	if n.Step(3*time.Second, Handshake{Flow: theFlow, At: 3 * time.Second}); !b.entry(theFlow).heldBy(there.Addr) {
		t.Error("one that no client can have had has taken the tuple from its holder")
	}
}

// The last agent had fenced the tuple, and died before it read the note of a SYN-ACK from just before that.
func TestANewAgentTakesBackATupleWhoseSYNWasAnsweredAsItWasGivenAway(t *testing.T) {
	old, b := successor(time.Second)
	old.Step(time.Second, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}))
	n, _ := Recover(Config{Self: old.self, Layout: old.layout}, time.Second, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
		Flows:   map[steering.Flow]steering.Route{theFlow: b.entry(theFlow).route},
		Sockets: []Observation{{Flow: theFlow, State: HalfOpen}},
	})
	if n.Step(time.Second, Handshake{Flow: theFlow, At: time.Second}); n.bucket(b.id).entry(theFlow).heldBy(there.Addr) {
		t.Errorf("the new client's packets go to the holder, which has another connection")
	}
}

func TestANewAgentEndsAForwardedTuplesSocketUnlessItHasJustAnsweredItsSYN(t *testing.T) {
	for _, noted := range []bool{false, true} {
		old, b := successor(time.Second)
		n, actions := Recover(Config{Self: old.self, Layout: old.layout}, time.Second, Leftovers{
			Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
			Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Forward, Peer: there.Addr}},
			Sockets: []Observation{{Flow: theFlow, State: Open}},
		})
		flushes := has[Flush](actions)
		if noted {
			actions = append(actions, n.Step(time.Second, Handshake{Flow: theFlow, At: time.Second})...)
		}
		if flushes {
			actions = append(actions, n.Step(time.Second, Flushed{})...)
		}
		if has[Destroy](actions) == noted {
			t.Errorf("with noted = %t: %+v", noted, actions)
		}
	}
}

func TestOnlyTheNotesThatTheLastAgentLeftTakeAStragglersTuple(t *testing.T) {
	n, b := owner()
	e := b.add(theFlow)
	n.sendAway(e, there.Addr)
	n.Step(time.Second/2, Tick{})
	if n.Step(time.Second/2, Handshake{Flow: theFlow, At: time.Second / 2}); !b.entry(theFlow).heldBy(there.Addr) {
		t.Error("a fenced SYN-ACK has taken the tuple from its holder")
	}
}
