package handoff

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// These are the cases that the simulation seldom reaches, or that only a faulty peer could bring about.

var (
	elsewhere = steering.Peer{Addr: netip.MustParseAddr("10.0.0.3"), Incarnation: 1}
	theFlow   = nthFlow(1)
)

func has[A Action](actions []Action) bool {
	return slices.ContainsFunc(actions, func(a Action) bool { _, ok := a.(A); return ok })
}

func from(peer steering.Peer, id ID, body Body) Message {
	return Message{From: peer, To: here, ID: id, Body: body}
}

func stored(n *Node) {
	_, version := n.Holdings()
	n.Step(0, Published{version})
}

// owner returns a Node that has theFlow's bucket at epoch 5.
func owner() (*Node, *bucket) {
	n := newNode(0)
	b := n.bucketOf(theFlow)
	n.own(b, 5)
	return n, b
}

// offered starts a handoff of b, and returns the offer's ID.
func offered(n *Node, b *bucket) ID {
	n.Step(0, Intend{Moves: []Move{{b.id, there}}})
	stored(n)
	n.Step(0, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	return n.sources[0].id
}

func TestAMessageFromOrForAnotherPartyDecidesNothing(t *testing.T) {
	n, b := owner()
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	forPastLife := from(there, 7, Vote{})
	forPastLife.To.Incarnation++
	for _, m := range []Message{from(elsewhere, 7, Vote{}), forPastLife, from(there, 7, Admit{Handoff: 8})} {
		if actions := n.Step(0, m); has[SetPhase](actions) || has[SetRecord](actions) {
			t.Errorf("the source obeyed %+v: %+v", m, actions)
		}
	}
	if !has[SetPhase](n.Step(0, from(there, 7, Vote{}))) {
		t.Error("the source did not commit on its target's vote")
	}

	n = newNode(0)
	id := offer(n, b.id, 0).(Admit).Handoff
	if has[SetPhase](n.Step(0, from(there, id, Decision{Commit: true}))) {
		t.Error("the target activated before it had voted")
	}
	answer(n, id, Prepare{})
	n.Step(0, Restored{Handoff: id})
	if has[SetPhase](n.Step(0, from(elsewhere, id, Decision{Commit: true}))) {
		t.Error("the target activated on a stranger's word")
	}
	if !has[SetPhase](n.Step(0, from(there, id, Decision{Commit: true}))) {
		t.Error("the target did not activate on its source's word")
	}
}

func TestABucketsEpochNeverGoesBack(t *testing.T) {
	n, b := owner()
	claim := func(e steering.Epoch) steering.Claim { return steering.Claim{Bucket: b.id, Epoch: e} }
	if _, refused := answer(n, 1, Offer{Claims: []steering.Claim{claim(6)}}).(Refuse); !refused {
		t.Error("it admitted a bucket that it has")
	}
	if answer(n, 0, Recall{claim(5)}); !b.owned() {
		t.Error("it gave its bucket up on a peer's word")
	}

	n.forward(b, elsewhere.Addr, 6)
	if _, refused := answer(n, 2, Offer{Claims: []steering.Claim{claim(6)}}).(Refuse); !refused {
		t.Error("it admitted an epoch that has been used")
	}
	answer(n, 0, Recall{claim(5)})
	n.redirect(b, Refuse{Owner: there.Addr, Epoch: 5})
	if b.route.Peer != elsewhere.Addr {
		t.Errorf("it forwards to a past owner: %+v", b.route)
	}
	n.Step(0, Intend{Moves: []Move{{b.id, there}}})
	if h, _ := n.Holdings(); len(h.Claims) > 0 {
		t.Errorf("it claims another's bucket: %+v", h)
	}
}

func TestASnapshotOfAConnectionThatLivesElsewhereIsRefused(t *testing.T) {
	prepare := Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 9}}}

	n, b := owner()
	n.sendAway(b.add(theFlow), elsewhere.Addr)
	n.sendAway(b.add(nthFlow(2)), there.Addr)
	id := answer(n, 1, Offer{FollowUp: true, Claims: []steering.Claim{b.claim()}}).(Admit).Handoff
	if has[Restore](n.Step(0, from(there, id, prepare))) {
		t.Error("it restored what another holder has")
	}

	n, b = owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 1)
	if id := offer(n, b.id, 1).(Admit).Handoff; has[Restore](n.Step(0, from(there, id, prepare))) {
		t.Error("it restored what it is serving")
	}
}

func TestASocketIsLentToOneHandoffAtATime(t *testing.T) {
	n, b := owner()
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 1})
	n.Step(0, Ready{Worker: 2})
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if n.Step(0, Retiring{Worker: 1}); !has[Yield](n.Step(0, Tick{})) {
		t.Fatal("no transfer began")
	}
	if has[Yield](n.Step(0, from(there, offered(n, b), Admit{Handoff: 7}))) {
		t.Error("a handoff asked for it too")
	}
}

func TestATransferIsRememberedWhileAWorkerIsAway(t *testing.T) {
	record := steering.Record{Phase: steering.Committed, ID: 7, Peer: here}
	layout := steering.Layout{VIPs: []netip.Addr{vip.Addr()}, Buckets: 1}
	n, _ := Recover(Config{Self: here, Layout: layout}, 0, Leftovers{Records: map[steering.Slot]steering.Record{1: record}})
	const late = 10 * transferMemory
	for _, ev := range []Event{Tick{}, Surveyed{Beacons: []string{"away"}}, Tick{}, Joined{Worker: 1, Beacon: "away"}} {
		n.Step(late, ev)
	}
	if !has[Release](n.Step(late, Suspended{Loan: Loan{7, 1, 1}})) {
		t.Error("the worker was not told to let go of what another has adopted")
	}
}

// arriving brings theFlow's bucket to n as far as the Adopt, and returns the loans of its connections.
func arriving(n *Node, p Prepare) (loans []Loan, actions []Action) {
	id := offer(n, n.layout.Bucket(theFlow), len(p.Conns)).(Admit).Handoff
	actions = n.Step(0, from(there, id, p))
	restored := Restored{Handoff: id}
	for i := range p.Conns {
		restored.Results = append(restored.Results, Result{Socket: SocketID(100 + i)})
		loans = append(loans, Loan{id, 1, SocketID(100 + i)})
	}
	return loans, append(actions, n.Step(0, restored)...)
}

// neighbour returns another flow of theFlow's bucket.
func neighbour(n *Node) steering.Flow {
	for i := 2; ; i++ {
		if n.layout.Bucket(nthFlow(i)) == n.layout.Bucket(theFlow) {
			return nthFlow(i)
		}
	}
}

func TestATargetDoesNotVoteForAConnectionThatItsWorkerHasDropped(t *testing.T) {
	n := newNode(0)
	loans, _ := arriving(n, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}, {Flow: neighbour(n), Epoch: 1}}})
	n.Step(0, Answered{Loan: loans[0]})
	n.Step(0, Closed{Worker: 1, Socket: loans[0].Socket})
	actions := n.Step(0, Answered{Loan: loans[1]})
	if vote := actions[len(actions)-1].(Message).Body.(Vote); len(vote.Refused) != 1 || vote.Refused[0].Flow != theFlow {
		t.Errorf("it voted %+v", vote)
	}
}

func TestWhatIsLeftOfATuplesLastConnectionGivesWayToAnArrivingBucket(t *testing.T) {
	leftOver := func() (*Node, *entry) {
		n := newNode(0)
		b := n.bucketOf(theFlow)
		n.forward(b, there.Addr, 1)
		e := b.add(theFlow)
		n.pin(e)
		return n, e
	}
	n, _ := leftOver()
	if _, actions := arriving(n, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}}}); !slices.Contains(actions, Action(SetFlow{Flow: theFlow})) {
		t.Errorf("the dormant socket is not fenced: %+v", actions)
	}

	n, e := leftOver()
	n.become(e, unattended)
	if _, actions := arriving(n, Prepare{Stragglers: []Straggler{{Flow: theFlow, Holder: elsewhere.Addr}}}); !has[Destroy](actions) {
		t.Errorf("the tuple has a socket here, and another on its holder: %+v", actions)
	}
}

func TestACommitLeavesNoTimeWaitToAnswerForTheTuplesNextConnection(t *testing.T) {
	n, b := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	if actions := n.Step(0, from(there, 7, Vote{})); !has[Destroy](actions) {
		t.Errorf("it did only %+v", actions)
	}
}

func TestAWorkerIsAccountedForOnlyByAnAnswerSinceTheLastCommit(t *testing.T) {
	n, beacons := newNode(0), []string{"w"}
	accounted := func(want bool, when string) {
		t.Helper()
		if got := len(n.Unaccounted(beacons)) == 0; got != want {
			t.Errorf("%s, accounted for = %t", when, got)
		}
	}
	n.Step(0, Joined{Worker: 2, Beacon: "w"})
	answerAll := func(polls []Action) {
		for _, action := range polls {
			n.Step(0, Answered{Loan: Loan{Handoff: action.(Poll).ID, Worker: action.(Poll).Worker}})
		}
	}
	answerAll(n.Step(0, PollWorkers{}))
	accounted(false, "before it has reported its sockets")
	n.Step(0, Ready{Worker: 2})
	accounted(true, "once it has answered")
	b := n.bucketOf(theFlow)
	n.own(b, 5)
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(0, from(there, 7, Vote{}))
	accounted(false, "after a commit")
	polls := n.Step(0, PollWorkers{})
	accounted(false, "before it has answered again")
	answerAll(polls)
	accounted(true, "once it has answered again")
}

func TestASocketThatIsRefusedIsDestroyedBeforeItsWorkerIsTold(t *testing.T) {
	n := newNode(0)
	loans, _ := arriving(n, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}}})
	actions := n.Step(0, Answered{Loan: loans[0], Declined: reason.Application.Because("no")})
	if _, first := actions[0].(Destroy); !first {
		t.Errorf("an agent that died after the first of these would resume it: %+v", actions)
	}
}

func TestALateReportDoesNotReviveAFlowThatAHandoffSaysHasEnded(t *testing.T) {
	n, b := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if n.Step(0, from(there, 7, Vote{})); n.Status().Stragglers != 1 {
		t.Error("the commit forgot a socket that its worker has yet to read")
	}
}

func TestASYNCookieIsRememberedForItsFullTime(t *testing.T) {
	n, b := owner()
	n.Step(time.Second, Handshake{Flow: theFlow, Cookie: true})
	n.Step(handshakeTimeout, Handshake{Flow: theFlow, Cookie: true})
	if step(n, handshakeTimeout+2*time.Second, NoSocket, Tick{}); b.entry(theFlow) == nil {
		t.Fatal("it expired with the tuple's last cookie")
	}
	if n.Step(time.Minute, Observed{Observations: []Observation{{Flow: theFlow}}}); b.entry(theFlow) == nil {
		t.Error("it expired on what the kernel said before a pause")
	}
}

func TestAWorkerDoesNotLoseASocketToOneThatHasYetToSayThatItIsSuspended(t *testing.T) {
	n, _ := owner()
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 1})
	n.Step(0, Opened{Worker: 2, Socket: 1, Flow: theFlow})
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if has[Release](n.Step(0, Suspended{Loan: Loan{7, 1, 1}})) {
		t.Error("it was told to let go")
	}
}

func TestAHandoffWaitsForTheLastAgentsSYNCookies(t *testing.T) {
	was, b := owner()
	for after, begins := range map[time.Duration]bool{0: false, handshakeTimeout: true} {
		n, _ := Recover(Config{Self: here, Layout: was.layout}, 0, Leftovers{Buckets: map[steering.Bucket]steering.Route{b.id: b.route}, SentCookies: true})
		n.Step(after, Intend{Moves: []Move{{b.id, there}}})
		_, version := n.Holdings()
		n.Step(after, Published{version})
		n.Step(after, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
		if began := len(n.sources) > 0; began != begins {
			t.Errorf("%v after the restart, a handoff began: %v", after, began)
		}
	}
}

func TestAnIntentIsStoredAsCommittedOnlyAfterTheVote(t *testing.T) {
	n, b := owner()
	committed := func() bool {
		h, _ := n.Holdings()
		return slices.ContainsFunc(h.Intents, func(i steering.Intent) bool { return i.Committed })
	}
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	if committed() {
		t.Error("a target that read it would serve, though the source may yet abort")
	}
	if n.Step(0, from(there, 7, Vote{})); !committed() {
		t.Error("the commit is not stored")
	}
}
