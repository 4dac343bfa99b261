package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A duel is a successor and a holder that both have an open socket for theFlow.
type duel struct {
	*Node
	b           *bucket
	own, theirs Hearing
	age         time.Duration // as the holder lists it
	keepalives  int
	halfOpen    bool
	oldest      bool
}

func newDuel(age time.Duration) *duel {
	d := &duel{own: 1, theirs: 101, age: age}
	d.Node, d.b = successor(time.Minute)
	d.hearing = func(steering.Flow) Hearing { return d.own }
	d.Step(d.now, Handshake{Flow: theFlow, At: d.now - 12*time.Second})
	d.Step(d.now, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	return d
}

// rounds has the holder answer so many Lists, a second apart, or fewer if one is decisive.
func (d *duel) rounds(count int) winner {
	for range count {
		h := HeldFlow{Flow: theFlow, State: Open, Age: d.age}
		if len(bodies[List](step(d.Node, d.now+time.Second, Open, Tick{}))[0].Rivals) > 0 {
			h.Hearing, h.Oldest = d.theirs, d.oldest
		}
		if d.halfOpen {
			h.State, h.Hearing, d.age = HalfOpen, 0, d.age+time.Second
		}
		actions := step(d.Node, d.now, Open, from(there, d.b.listID, Held{Claim: d.b.claim(), Flows: []HeldFlow{h}}))
		switch {
		case has[Destroy](actions):
			return theHolder
		case has[Message](actions):
			return theOwner
		case has[SendKeepalive](actions):
			d.keepalives++
		}
	}
	return nobodyYet
}

// A hypervisor may have hidden a pause from either clock.
func TestOfTwoOpenSocketsTheOneThatHearsItsClientWinsWhateverTheirAges(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * time.Second, time.Hour} {
		for _, want := range []winner{theOwner, theHolder} {
			d := newDuel(age)
			if got := d.rounds(100); got != nobodyYet || d.keepalives < 90 {
				t.Fatalf("with no word from the client, after %d keepalives, the winner is %d", d.keepalives, got)
			}
			if want == theOwner {
				d.own++
			} else {
				d.theirs++
			}
			if got := d.rounds(1); got != want {
				t.Errorf("with the holder's %v old, the winner is %d and not %d", age, got, want)
			}
		}
	}
}

func TestASegmentFromBeforeTheLaterConnectionDecidesNothing(t *testing.T) {
	d := newDuel(0)
	d.rounds(1)
	d.whoHears(d.b.entry(theFlow), HeldFlow{Hearing: d.theirs}, there) // a verdict on another tuple draws a second list at once
	if d.own++; d.rounds(5) != nobodyYet {
		t.Error("a late segment won the tuple")
	}
}

func TestAVerdictIsNotRepeatedForAHoldersNextConnection(t *testing.T) {
	d := newDuel(0)
	d.rounds(2)
	d.own++
	if first, second := d.rounds(1), d.rounds(1); first != theOwner || second != theOwner {
		t.Fatal("the holder needs the verdict twice")
	}
	if d.theirs += 1000; d.rounds(5) != nobodyYet {
		t.Error("the client may have connected there since")
	}
}

func TestAHolderSendsAKeepaliveOnlyIfTheOwnersWentUnanswered(t *testing.T) {
	n, b := owner()
	n.hearing = func(steering.Flow) Hearing { return 7 }
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 6)
	for now := time.Second; now < 5*time.Second; now += time.Second {
		actions := step(n, now, Open, from(there, ID(now), List{Claim: b.claim(), Rivals: []steering.Flow{theFlow}}))
		if bodies[Held](actions)[0].Flows[0].Hearing != 7 || has[SendKeepalive](actions) != (now > holdersTurn) {
			t.Errorf("after %v: %+v", now, actions)
		}
	}
}

func TestAHoldersHandshakeGivesWayToAConnectionThatIsHeardAfterIt(t *testing.T) {
	for age, want := range map[time.Duration]winner{5 * time.Second: theOwner, time.Second / 2: nobodyYet} {
		d := newDuel(3 * time.Second)
		d.halfOpen = true
		d.rounds(2)
		if d.own, d.age = d.own+1, age; d.rounds(1) != want {
			t.Errorf("with a SYN-ACK from %v ago, the wrong one has it", age)
		}
	}
}

func TestIfTheClientIsSilentASocketThatIsKnownToBeTheOlderGivesWay(t *testing.T) {
	for _, want := range []winner{theOwner, theHolder} {
		d := newDuel(0)
		d.oldest = true
		if d.rounds(int(clientsTurn/time.Second)) != nobodyYet {
			t.Fatal("the client has not had its turn")
		}
		if want == theHolder {
			d.theirs++
		}
		if got := d.rounds(1); got != want {
			t.Errorf("the winner is %d and not %d", got, want)
		}
	}
}

func TestOnlyASocketFromBeforeTheLastProofIsListedAsTheOldest(t *testing.T) {
	const before, proof, after = time.Second, 2 * time.Second, 3 * time.Second
	for name, c := range map[string]struct {
		opened, greeted, proof time.Duration
		quiet, want            bool
	}{
		"before it":                        {before, before, proof, false, true},
		"after it, with its note lost":     {after, before, proof, false, false},
		"on a tuple that was used again":   {before, after, proof, false, false},
		"with holders still to ask":        {before, before, proof, true, false},
		"with no proof, as in a new agent": {before, before, 0, false, false},
	} {
		n, b := owner()
		n.hearing = func(steering.Flow) Hearing { return 7 }
		n.ownAs(b, 5, c.quiet)
		n.Step(c.opened, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		n.Step(after, Handshake{Flow: theFlow, At: c.greeted})
		n.Step(after, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}, SoleAt: c.proof})
		n.Step(after, Flushed{n.ceding.id})
		actions := step(n, after, Open, from(there, 1, List{Claim: b.claim(), Rivals: []steering.Flow{theFlow}}))
		if bodies[Held](actions)[0].Flows[0].Oldest != c.want {
			t.Errorf("%s: %+v", name, actions)
		}
		if _, examples := n.Blockers(); examples[disputed].Flow != theFlow {
			t.Errorf("%s: a drain would name %v", name, examples)
		}
	}
}
