package handoff

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// successor returns a Node that has inherited theFlow's bucket, and has asked there for its list.
func successor(now time.Duration) (*Node, *bucket) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 5}}})
	n.Step(0, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {there}}})
	n.Step(now, Tick{})
	return n, b
}

// step answers each Look with the given state, and returns every action.
func step(n *Node, now time.Duration, kernel KernelState, ev Event) []Action {
	actions := n.Step(now, ev)
	if slices.ContainsFunc(actions, func(a Action) bool { f, ok := a.(Flush); return ok && f.Handoff == 0 }) {
		actions = append(actions, n.Step(now, Flushed{})...)
	}
	if has[Look](actions) {
		actions = append(actions, n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: kernel}}})...)
	}
	return actions
}

// commitTo hands b to there, which never acknowledges it.
func commitTo(n *Node, b *bucket) {
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Answered{Loan: Loan{7, 1, 1}})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7, Results: make([]Result, 1)})
	n.Step(0, from(there, 7, Vote{}))
}

func TestTheNewerFinishedHandshakeKeepsATuple(t *testing.T) {
	const now, old, recent = time.Hour, time.Minute, time.Second
	for name, c := range map[string]struct {
		own     KernelState
		cookie  bool
		ownAge  time.Duration
		held    KernelState
		heldAge time.Duration
		want    winner
	}{
		"the owner's may finish":      {HalfOpen, false, recent, Open, old, nobodyYet},
		"its cookie may come back":    {NoSocket, true, recent, Open, old, nobodyYet},
		"the holder's never finished": {Open, false, recent, HalfOpen, old, theOwner},
		"the holder's may finish":     {Open, false, old, HalfOpen, recent, nobodyYet},
		"the owner's never finished":  {HalfOpen, false, old / 2, Open, old, theHolder},
	} {
		n, b := successor(now - 2*old)
		n.Step(now-c.ownAge, Handshake{Flow: theFlow, Cookie: c.cookie})
		step(n, now, c.own, Tick{})
		held := Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: c.held, Age: c.heldAge}}}
		got := nobodyYet
		for _, action := range step(n, now, c.own, from(there, b.listID, held)) {
			if _, destroys := action.(Destroy); destroys {
				got = theHolder
			} else if m, asks := action.(Message); asks && len(m.Body.(List).Superseded) > 0 {
				got = theOwner
			}
		}
		if got != c.want || b.route.Quiet == (got == theHolder) {
			t.Errorf("%s: the winner is %d, want %d; quiet is %t", name, got, c.want, b.route.Quiet)
		}
	}
}

func TestAListThatMayBeOutOfDateEndsNoQuiet(t *testing.T) {
	n, b := successor(time.Second)
	earlier := b.listID
	n.Step(3*time.Second, Tick{})
	if n.Step(3*time.Second, from(there, earlier, Held{Claim: b.claim()})); !b.route.Quiet {
		t.Error("it took the answer to an earlier question")
	}

	n.Step(3*time.Second, Intend{Moves: []Move{{b.id, elsewhere}}})
	stored(n)
	n.Step(3*time.Second, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	n.Step(3*time.Second, from(elsewhere, n.sources[0].id, Admit{Handoff: 7}))
	held := Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}}
	if has[SetFlow](step(n, 3*time.Second, NoSocket, from(there, b.listID, held))) {
		t.Error("it changed a bucket that is being handed off")
	}
}

func TestASupersededSocketEndsInSilence(t *testing.T) {
	n, b := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 6)
	step(n, 0, Open, from(there, 1, List{Claim: b.claim()}))
	verdict := List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}}
	step(n, 0, Open, from(there, 2, verdict)) // which only seals it
	actions := step(n, 0, Open, from(there, 3, verdict))
	fenced := slices.Index(actions, Action(SetFlow{theFlow, steering.Route{Kind: steering.Forward, Peer: there.Addr}}))
	if fenced < 0 || !has[Destroy](actions[fenced:]) {
		t.Errorf("it was not fenced, and then destroyed: %+v", actions)
	}
	if n.Status().Stragglers != 1 {
		t.Error("a drain would not wait for its worker to read the rest")
	}
}

func TestACessionMissesNoHandshakeOrTimeWait(t *testing.T) {
	n, b := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: neighbour(n), State: TimeWait}}})
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}})
	if b.route.Kind != steering.InHandoff {
		t.Fatalf("SYNs can still be answered after the flush: %+v", b.route)
	}
	n.Step(0, Handshake{Flow: theFlow})
	actions := n.Step(0, Flushed{n.ceding.id})
	for _, f := range []steering.Flow{theFlow, neighbour(n)} {
		if !slices.Contains(actions, Action(SetFlow{f, steering.Route{Kind: steering.Local}})) {
			t.Errorf("%v was not kept: %+v", f, actions)
		}
	}
}

func TestASuccessorThatReturnsDoesNotAskTheFirstOwnerForItsBucket(t *testing.T) {
	n, b := successor(0)
	n.Step(0, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, elsewhere}}})
	n.Step(0, Flushed{n.ceding.id})
	asks := func(owner steering.Peer, epoch steering.Epoch) bool {
		return slices.ContainsFunc(n.Step(0, from(owner, 0, Recall{steering.Claim{Bucket: b.id, Epoch: epoch}})), func(a Action) bool {
			m, _ := a.(Message)
			held, _ := m.Body.(Held)
			return held.Reclaim
		})
	}
	if !asks(elsewhere, 6) {
		t.Error("it did not ask its own successor")
	}
	if asks(there, 7) {
		t.Error("it asked the gateway that it had stood in for, whose connections would move")
	}
}

func TestASourceThatInheritsWhatItCommittedStaysFencedAndSaysWhereItWent(t *testing.T) {
	n, b := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	commitTo(n, b)
	if n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 9}}}); b.owned() {
		t.Fatal("it lifted the fence while the socket that it gave up is still there")
	}
	n.Step(0, Settled{7})
	n.Step(0, Tick{})
	if h, _ := n.Holdings(); !b.owned() || len(h.Intents) != 1 || h.Intents[0].Target != there {
		t.Errorf("its route is %+v, and its holdings are %+v", b.route, h)
	}
}

func TestNoHandoffArrivesThatTheStoreCouldNotTrace(t *testing.T) {
	n := newNode(0)
	id := offer(n, 1, 0).(Admit).Handoff
	n.Step(0, Liveness{Missing: []netip.Addr{there.Addr}})
	if has[Restore](n.Step(0, from(there, id, Prepare{}))) {
		t.Error("a reservation outlived the intent that announced it")
	}
	if _, refused := offer(n, 2, 0).(Refuse); !refused {
		t.Error("it admitted a source whose intents are lost")
	}

	n = newNode(0)
	arriving(n, Prepare{})
	if h, _ := n.Holdings(); len(h.Expected) != 1 {
		t.Errorf("after its vote, it would tell a wiped store only %+v", h)
	}
}

func TestANewAgentIsNotEmptyUntilItHasStoredItsHoldings(t *testing.T) {
	n := newNode(0)
	if n.Status().Empty() {
		t.Error("the store may still have what the last agent held")
	}
	if stored(n); !n.Status().Empty() {
		t.Errorf("its status is %+v", n.Status())
	}
}

func TestABucketDoesNotMoveBeforeItsHoldersAreNamed(t *testing.T) {
	n := newNode(0)
	if n.Step(0, Inherit{Claims: []steering.Claim{{Bucket: 1, Epoch: 5}}}); len(n.Loads()) > 0 {
		t.Error("it could go to one of them, which would then have two connections for a tuple")
	}
}

func TestACessionWaitsForTheLastAgentsSYNCookies(t *testing.T) {
	n, b := owner()
	n.blindUntil = handshakeTimeout
	superseded := Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}}
	if has[Flush](n.Step(0, superseded)) || !has[Flush](n.Step(handshakeTimeout, superseded)) {
		t.Error("it began too soon, or never")
	}
}

func TestAGatewayIsNotEmptyAllAlongIfABucketCameAndWent(t *testing.T) {
	n := newNode(0)
	stored(n)
	before := n.Status()
	n.own(n.bucket(1), 5)
	n.forward(n.bucket(1), there.Addr, 6)
	if now := n.Status(); !now.EmptySince(now) || now.EmptySince(before) {
		t.Errorf("its status was %+v, and is %+v", before, now)
	}
}

// A forged SYN left a half-open socket on an earlier successor, and the real client still repeats its last FIN.
func TestAStragglerThatMayBeHalfOpenDoesNotEndAHoldersTimeWait(t *testing.T) {
	n, b := successor(time.Second)
	n.sendAway(b.add(theFlow), elsewhere.Addr)
	list := func() []Action {
		return step(n, time.Second, NoSocket, from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: TimeWait, Age: time.Minute}}}))
	}
	if actions := list(); has[Message](actions) || !b.route.Quiet {
		t.Fatalf("nothing would keep that FIN from drawing a reset: %+v", actions)
	}
	n.forget(b, func(*entry) bool { return true }) // as a follow-up does, once the half-open socket has ended
	if list(); b.route.Quiet || !b.entry(theFlow).heldBy(there.Addr) {
		t.Errorf("its route is %+v, and its bucket's %+v", b.entry(theFlow).route, b.route)
	}
}

func TestAVerdictOnATuplesLastConnectionDoesNotEndItsNext(t *testing.T) {
	n, b := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 6)
	verdict := List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}}
	step(n, 0, TimeWait, from(there, 1, verdict))
	n.Step(time.Millisecond, Handshake{Flow: theFlow}) // from just before the seal
	for _, id := range []ID{3, 3, 2} {                 // twice, and out of order
		if has[Destroy](step(n, time.Millisecond, HalfOpen, from(there, id, verdict))) {
			t.Fatal("the owner has yet to hear of this handshake, whose client may be connected")
		}
	}
	if !has[Destroy](step(n, time.Millisecond, HalfOpen, from(there, 4, verdict))) {
		t.Error("it outlived a verdict on itself")
	}
}

func TestAListFromAnEarlierQuietEndsNoConnection(t *testing.T) {
	n, b := successor(time.Second)
	held := from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}})
	n.Step(time.Second, held)
	n.forget(b, func(*entry) bool { return true }) // a follow-up brings the connection here
	n.Step(time.Second, Opened{Worker: 1, Socket: 1, Flow: theFlow})

	n.Step(time.Second, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 7}}})
	n.Step(time.Second, Holders{Of: map[steering.Bucket][]steering.Peer{b.id: {there}}})
	if actions := step(n, time.Second, Open, held); has[Destroy](actions) || has[Message](actions) || !b.route.Quiet {
		t.Errorf("it took a repeat of the old answer: %+v", actions)
	}
}

// A TIME_WAIT that is arriving has no socket here, so the kernel's word must not end it.
func TestARepeatedListEndsNoTimeWaitThatAFollowUpIsBringing(t *testing.T) {
	n, b := successor(0)
	list := from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open}}})
	step(n, 0, NoSocket, list)
	n.Step(0, from(there, 1, Offer{FollowUp: true, Claims: []steering.Claim{{Bucket: b.id}}}))
	id := n.targets[0].id
	n.Step(0, from(there, id, Prepare{Ended: []Ended{theEnded}}))
	n.Step(0, Restored{Handoff: id})
	step(n, 0, NoSocket, list)
	n.Step(0, from(there, id, Decision{Commit: true}))
	if len(n.standsInFor(b)) != 1 {
		t.Error("its client's last FIN would draw a reset")
	}
}
