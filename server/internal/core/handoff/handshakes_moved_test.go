package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var theOpening = steering.Opening{Flow: theFlow, Terms: steering.Terms{Seq: 10, Ack: 20}}

func actionsOf[A Action](actions []Action) (found []A) {
	for _, action := range actions {
		if a, ok := action.(A); ok {
			found = append(found, a)
		}
	}
	return found
}

func noteOpening(n *Node, o steering.Opening) {
	n.opening = func(f steering.Flow) (steering.Opening, bool) { return o, f == o.Flow }
}

// leaveUnfinished returns a draining Node whose bucket has left theFlow's handshake behind.
func leaveUnfinished() *Node {
	n, _ := owner()
	noteOpening(n, theOpening)
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	return n
}

func prepareFollowUp(n *Node, now time.Duration, room int) Prepare {
	n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}})
	n.Step(now, Tick{})
	n.Step(now, from(there, n.sources[0].id, Admit{Handoff: 7, Room: room}))
	n.Step(now, Flushed{7})
	return bodies[Prepare](n.Step(now, Dumped{Handoff: 7}))[0]
}

// The follow-up may come late, and the port's next client may have begun by then.
func TestADrainSparesAHandshakeThatAFaultHasDelayed(t *testing.T) {
	for _, latest := range []steering.Opening{theOpening, {Flow: theFlow, Terms: steering.Terms{Sent: 9 * time.Second, Seq: 30}}} {
		n := leaveUnfinished()
		for now := time.Second; now < 15*time.Second; now += time.Second {
			if recallAll(n, now); now == latest.Sent {
				noteOpening(n, latest)
				n.Step(now, Handshake{Flow: theFlow, Cookie: true})
			}
			if has[Destroy](n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}})) {
				t.Fatalf("it is ended after %v, though its client is connected", now)
			}
		}
		latest.Sent -= n.now
		if p := prepareFollowUp(n, n.now, 1); len(p.Openings) != 1 || p.Openings[0] != latest || len(p.Stragglers) > 0 {
			t.Fatalf("the owner gets %+v", p)
		}
		n.Step(n.now, from(there, 7, Vote{}))
		if n.Step(n.now, from(there, 7, Ack{})); n.Status().Stragglers > 0 {
			t.Error("the drain still waits")
		}
	}
}

func TestAHandshakeStaysIfItsBucketsOwnerHasNoRoom(t *testing.T) {
	if p := prepareFollowUp(leaveUnfinished(), time.Second, 0); len(p.Openings) > 0 || len(p.Stragglers) != 1 {
		t.Errorf("the owner gets %+v", p)
	}
}

func TestAHandshakeStaysIfItsSourceHasNoRoomToNoteThatItLeft(t *testing.T) {
	n := leaveUnfinished()
	n.roomForOpenings = func() int { return 0 }
	if p := prepareFollowUp(n, time.Second, 1); len(p.Openings) > 0 || len(p.Stragglers) != 1 {
		t.Errorf("the owner gets %+v", p)
	}
}

func TestAHandshakeThatFinishesAsItLeavesStays(t *testing.T) {
	n := leaveUnfinished()
	prepareFollowUp(n, time.Second, 1)
	noteOpening(n, steering.Opening{})
	if decided := actionsOf[Decided](n.Step(n.now, from(there, 7, Vote{}))); decided[0].Outcome != Aborted {
		t.Error("both gateways would have its first bytes")
	}
}

func TestAMovedHandshakeGetsASocketOnlyForItsOwnAnswer(t *testing.T) {
	n, _ := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	if actions := step(n, time.Minute, NoSocket, Tick{}); !has[Prompt](actions) || has[ForgetOpening](actions) {
		t.Fatalf("after a minute: %+v", actions)
	}
	answer := func(seq uint32) bool {
		return has[Establish](step(n, n.now, NoSocket, Acknowledged{Keys: []steering.OpeningKey{{Flow: theFlow, Seq: seq}}}))
	}
	if answer(theOpening.Seq + 1) {
		t.Error("any answer will do")
	}
	if noteOpening(n, steering.Opening{Flow: theFlow, Terms: steering.Terms{Sent: n.now}}); answer(theOpening.Seq) {
		t.Error("it takes the tuple from the next client")
	}
	if noteOpening(n, steering.Opening{}); !answer(theOpening.Seq) {
		t.Error("it gets none")
	}
}

func TestAMovedHandshakeIsForgottenInTheEnd(t *testing.T) {
	n, _ := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	if !has[ForgetOpening](step(n, handshakeLife, NoSocket, Tick{})) || n.openings > 0 {
		t.Error("forged SYNs would use up the room for good")
	}
}

func TestADrainSparesAnAnsweredHandshakeThatAFloodKeepsFromItsOwner(t *testing.T) {
	for _, answered := range []bool{true, false} {
		n, b := owner()
		n.recallOpenings([]steering.Opening{theOpening})
		leaveAll(n)
		b.awaiting, b.patientUntil = true, time.Minute
		if answered {
			n.Step(n.now, Acknowledged{Keys: []steering.OpeningKey{theOpening.Key()}})
		}
		for now := time.Second; now <= handshakeTimeout+2*time.Second; now += time.Second {
			recallAll(n, now)
			n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: NoSocket}}})
		}
		if kept := n.openings > 0; kept != answered {
			t.Errorf("answered: %v, but kept: %v", answered, kept)
		}
	}
}

// The last agent made that socket, and died before it was active.
func TestAMovedHandshakeOutlivesTheReportOfASocketThatWasDestroyed(t *testing.T) {
	n, _ := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	if has[ForgetOpening](n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})) {
		t.Error("its client's next answer will draw a reset")
	}
}

func TestAHolderListsAMovedHandshakeAsHalfOpen(t *testing.T) {
	n, b := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	leaveAll(n)
	if held := bodies[Held](step(n, 0, NoSocket, from(there, 1, List{Claim: b.claim()})))[0]; held.Flows[0].State != HalfOpen {
		t.Errorf("a successor that has answered its SYN too would end it: %+v", held)
	}
}

// This kernel answered a repeat of its SYN, and the client took that. No worker has accepted it yet.
func TestAMovedHandshakeDoesNotMoveOnIfItsClientHasConnectedHere(t *testing.T) {
	n, _ := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	noteOpening(n, steering.Opening{Flow: theFlow, Terms: steering.Terms{Seq: 30, Ack: theOpening.Ack}})
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	n.Step(time.Second, Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}})
	n.Step(n.now, Tick{})
	noteOpening(n, steering.Opening{})
	n.Step(n.now, from(there, n.sources[0].id, Admit{Handoff: 7, Room: 1}))
	n.Step(n.now, Flushed{7})
	n.Step(n.now, Dumped{Handoff: 7})
	if has[Destroy](n.Step(n.now, from(there, 7, Vote{}))) {
		t.Error("a connection is destroyed, with the bytes that it has acknowledged")
	}
}

func TestAHandshakeIsDoubtfulIfItsClientMayHaveConnectedElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		doubtful bool
		left     func() *Node
	}{
		"an ordinary drain": {false, leaveUnfinished},
		"a successor has had its bucket": {true, func() *Node {
			n := leaveUnfinished()
			step(n, 0, HalfOpen, from(there, 1, List{Claim: n.bucketOf(theFlow).claim()}))
			n.Step(0, Handshake{Flow: theFlow}) // a repeat
			return n
		}},
		"it began in a quiet bucket": {true, func() *Node {
			n, b := owner()
			noteOpening(n, theOpening)
			b.route.Quiet = true
			n.Step(0, Handshake{Flow: theFlow})
			b.route.Quiet = false
			leaveAll(n)
			return n
		}},
	} {
		if p := prepareFollowUp(c.left(), time.Second, 1); len(p.Openings) != 1 || p.Openings[0].Doubtful != c.doubtful {
			t.Errorf("%s: the owner gets %+v", name, p.Openings)
		}
	}
}

func TestADoubtfulHandshakeIsSentNothingButCanFinish(t *testing.T) {
	_, b := owner()
	for _, doubt := range []Event{
		Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: b.route.Epoch + 2}}},
		Handshake{Flow: theFlow}, // its client has connected here, and closed, between two sweeps
		Missed{},
	} {
		n, _ := owner()
		n.recallOpenings([]steering.Opening{theOpening})
		if kept := actionsOf[KeepOpening](n.Step(0, doubt)); len(kept) != 1 || !kept[0].Doubtful {
			t.Errorf("after %T the next agent would prompt its client: %+v", doubt, kept)
		}
		if has[Prompt](step(n, time.Minute, NoSocket, Tick{})) {
			t.Errorf("after %T its client is prompted", doubt)
		}
		if !has[Establish](step(n, n.now, NoSocket, Acknowledged{Keys: []steering.OpeningKey{theOpening.Key()}})) {
			t.Errorf("after %T its answer is ignored", doubt)
		}
	}
}

func TestAMovedHandshakeIsForgottenOnceItsClientResetsIt(t *testing.T) {
	n, b := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	keys := []steering.OpeningKey{theOpening.Key()}
	actions := append(step(n, time.Second, NoSocket, Acknowledged{Keys: keys, Reset: keys}), step(n, time.Second, NoSocket, Tick{})...)
	if has[Establish](actions) || has[Prompt](actions) || !has[ForgetOpening](actions) || len(b.entries) > 0 {
		t.Errorf("it does %+v", actions)
	}
}

func TestAHoldersTimeWaitEndsNoHandshake(t *testing.T) {
	n, b := arriveAwaited(t)
	n.recallOpenings([]steering.Opening{theOpening})
	list := from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: TimeWait}}})
	if actions := step(n, time.Minute, NoSocket, list); has[ForgetOpening](actions) || len(bodies[List](actions)) != 1 {
		t.Errorf("a client that a cut has delayed will be reset, or the holder gets no verdict: %+v", actions)
	}
}

func TestAHandshakeIsDoubtfulIfItMeetsAnotherOrAQuietBucket(t *testing.T) {
	n, b := arriveAwaited(t)
	e := b.add(theFlow)
	n.routeFlow(e, steering.Route{Kind: steering.InHandoff})
	(&target{Node: n}).keepOpenings([]steering.Opening{theOpening})
	noteOpening(n, steering.Opening{Flow: theFlow, Terms: steering.Terms{Seq: 30}})
	if all := n.openingsOf(e); len(all) != 2 || !all[0].Doubtful || !all[1].Doubtful {
		t.Errorf("they would move on as %+v", all)
	}
}

// A repeated SYN comes before each action of a sweep in turn. The gate's note of the answer is read only by a Flush.
func TestAClientIsNotPromptedJustAfterThisKernelHasAnsweredIt(t *testing.T) {
	prompts := 0
	for synAt := range 10 {
		n, _ := owner()
		n.recallOpenings([]steering.Opening{theOpening})
		at, fenced, answered := 0, false, false
		for events := []Event{Tick{}}; len(events) > 0; events = events[1:] {
			for _, action := range n.Step(time.Second, events[0]) {
				if at == synAt && !fenced {
					answered = true
					noteOpening(n, steering.Opening{Flow: theFlow, Terms: steering.Terms{Seq: 30, Ack: theOpening.Ack}})
				}
				at++
				switch a := action.(type) {
				case FenceSynAcks:
					fenced = len(a.Flows) > 0
				case Flush:
					if answered {
						events = append(events, Handshake{Flow: theFlow})
					}
					events = append(events, Flushed(a))
				case Look:
					events = append(events, Observed{Observations: []Observation{{Flow: theFlow}}})
				case Prompt:
					if prompts++; answered {
						t.Errorf("after a SYN at action %d, it is sent a keepalive with the old handshake's numbers", synAt)
					}
				}
			}
		}
		if fenced {
			t.Errorf("after a SYN at action %d, no other is ever answered", synAt)
		}
	}
	if prompts == 0 {
		t.Error("nobody is prompted")
	}
}

func TestAHolderDoubtsItsHandshakesIfTheOwnerMayBeQuiet(t *testing.T) {
	for _, sign := range []string{"none", "it left quiet", "a List", "a restart"} {
		n, b := owner()
		n.ownAs(b, 5, sign == "it left quiet")
		n.pin(b.add(theFlow))
		n.forward(b, there.Addr, 6)
		switch sign {
		case "a List":
			askList(n, 0, there, b.id, 6)
		case "a restart":
			n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, Leftovers{
				Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
				Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}},
				Sockets: []Observation{{Flow: theFlow, State: TimeWait}},
			})
		}
		noteOpening(n, theOpening)
		n.Step(0, Handshake{Flow: theFlow})
		if all := n.openingsOf(n.bucket(b.id).entry(theFlow)); len(all) != 1 || all[0].Doubtful != (sign != "none") {
			t.Errorf("its sign is %q, and it would move as %+v", sign, all)
		}
	}
}
