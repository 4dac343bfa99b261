package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var keptHere = Action(SetFlow{theFlow, steering.Route{Kind: steering.Local}})

func ownerOfAll(buckets uint32) *Node {
	n := newNode(0)
	n.layout.Buckets = buckets
	for id := range steering.Bucket(n.layout.Buckets) {
		n.own(n.bucket(id), 5)
	}
	return n
}

func sendFlood(n *Node, count int) {
	for i := range count {
		n.Step(0, Handshake{Flow: nthFlow(1000 + i), Cookie: true})
	}
}

// withQueued answers for a kernel that has theFlow in an accept queue, and returns every action.
func withQueued(n *Node, now time.Duration, ev Event) (all []Action) {
	for events := []Event{ev}; len(events) > 0; events = events[1:] {
		for _, action := range n.Step(now, events[0]) {
			switch all = append(all, action); a := action.(type) {
			case ListSockets:
				events = append(events, Listed{Flows: []steering.Flow{theFlow}})
			case Flush:
				events = append(events, Flushed(a))
			}
		}
	}
	return all
}

// admitAt is the target's answer to an offer of b, made at the given time.
func admitAt(n *Node, now time.Duration, b *bucket) Message {
	n.Step(now, Intend{Moves: []Move{{b.id, there}}})
	_, version := n.Holdings()
	n.Step(now, Published{version})
	n.Step(now, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
	return from(there, n.sourceOf(b).id, Admit{Handoff: 7})
}

func TestAForgottenHandshakeThatHasFinishedStaysAsAStraggler(t *testing.T) {
	t.Parallel()
	const later = time.Hour
	for how, forget := range map[string]func(*Node) *Node{
		"a flood pushed it out": func(n *Node) *Node {
			n.Step(0, Handshake{Flow: theFlow, Cookie: true})
			sendFlood(n, maxHandshakes)
			return n
		},
		"its bucket was full": func(n *Node) *Node {
			for b := n.bucketOf(theFlow); len(b.entries) < maxBucketFlows; {
				b.add(nthFlow(1000 + len(b.entries)))
			}
			n.Step(0, Handshake{Flow: theFlow})
			return n
		},
		"its cookie was late": func(n *Node) *Node {
			n.Step(0, Handshake{Flow: theFlow, Cookie: true})
			step(n, handshakeTimeout, NoSocket, Tick{})
			return n
		},
		"its note was lost": func(n *Node) *Node { n.Step(0, Missed{}); return n },
		"the last agent knew of its cookie": func(n *Node) *Node {
			buckets := map[steering.Bucket]steering.Route{n.layout.Bucket(theFlow): {Kind: steering.Local, Epoch: 5}}
			n, _ = Recover(Config{Self: here, Layout: n.layout}, 0, Leftovers{Buckets: buckets, SentCookies: true})
			return n
		},
	} {
		for way, leave := range map[string]func(*Node, *bucket) Event{
			"a handoff": func(n *Node, b *bucket) Event { return admitAt(n, later, b) },
			"a cession": func(_ *Node, b *bucket) Event {
				return Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}}
			},
		} {
			n := ownerOfAll(4096)
			n = forget(n)
			b := n.bucketOf(theFlow)
			if b.entry(theFlow) != nil {
				t.Fatalf("%s, but it is remembered", how)
			}
			if !slices.Contains(withQueued(n, later, leave(n, b)), keptHere) || n.Status().Stragglers == 0 {
				t.Errorf("%s, and %s left its socket to be reset", how, way)
			}
		}
	}
}

func TestTheKernelIsNotAskedForEverySocketMoreThanNeedBe(t *testing.T) {
	n, b := owner()
	asks := func(now time.Duration) []Action { n.now, n.out = now, nil; n.findUnseen(b); return n.out }
	if got := asks(time.Second); len(got) > 0 {
		t.Errorf("with nothing forgotten: %+v", got)
	}
	n.Step(time.Second, Missed{})
	n.Step(time.Second, Listed{Took: 10 * time.Millisecond})
	if got := asks(time.Second); !slices.Contains(got, Action(ListSockets{IfQueued: true})) {
		t.Errorf("just after a list: %+v", got)
	}
	if got := asks(2 * time.Second); !slices.Contains(got, Action(ListSockets{})) {
		t.Errorf("a second later: %+v", got)
	}
	if n.Step(time.Second+handshakeLife, Listed{}); len(asks(time.Hour)) > 0 {
		t.Error("it still asks when no forgotten handshake can finish")
	}
}

func TestABucketStaysForAForgottenHandshakeThatIsReportedAsItLeaves(t *testing.T) {
	n, b := owner()
	n.Step(0, Missed{})
	n.Step(0, admitAt(n, 0, b))
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.Step(0, from(there, 7, Vote{}))
	if n.Step(0, Tick{}); !b.owned() || n.Status().Connections != 1 {
		t.Errorf("the bucket's route is %+v, with %d connections", b.route, n.Status().Connections)
	}
}

func TestAFloodLeavesRoomInABucketThatArrivesDuringIt(t *testing.T) {
	t.Parallel()
	n := ownerOfAll(4096)
	b := n.bucketOf(theFlow)
	n.forward(b, there.Addr, 6)
	sendFlood(n, maxHandshakes+1000)
	n.own(b, 7)
	if n.Step(0, Handshake{Flow: theFlow, Cookie: true}); b.entry(theFlow) == nil || n.handshakes != maxHandshakes {
		t.Errorf("the newest handshake is not among the %d that it remembers", n.handshakes)
	}
}

func TestAFloodPushesNoHandshakeOutOfABucketThatIsHeld(t *testing.T) {
	t.Parallel()
	n := ownerOfAll(4096)
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	n.Step(0, admitAt(n, 0, n.bucketOf(theFlow)))
	sendFlood(n, maxHandshakes+1000)
	if !slices.Contains(n.Step(0, Flushed{7}), keptHere) {
		t.Error("it was forgotten after the kernel could have been asked")
	}
}

func TestAFloodsStragglersLeaveRoomForTheBucketsThatAreStillHere(t *testing.T) {
	t.Parallel()
	n := ownerOfAll(4096)
	sendFlood(n, maxHandshakes)
	leaveAll(n)
	b := n.bucketOf(theFlow)
	n.forget(b, func(*entry) bool { return true })
	n.own(b, 7)
	n.handshakes = maxHandshakes // as when it had none
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	if loads := n.Loads(); b.entry(theFlow) == nil || loads[0].Strays != 1 {
		t.Errorf("a new client's handshake is not remembered: %+v", loads)
	}
}

func TestAListOfSocketsMakesNoHandoffLate(t *testing.T) {
	n, b := owner()
	n.Step(0, admitAt(n, 0, b))
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7})
	n.Step(time.Second, Listed{Took: time.Second})
	if n.Step(time.Second, Tick{}); b.owned() {
		t.Error("it was aborted for the time that the agent spent on another")
	}
}

// Soon after a list the agent looks only at the accept queues, and finds them empty.
func TestAWorkerThatSaysNothingLosesNoForgottenHandshakeThatItHasAccepted(t *testing.T) {
	for name, c := range map[string]struct {
		answers, accepted bool
	}{"it answers": {answers: true}, "it is silent, and has nothing": {}, "it is silent, and has one": {accepted: true}} {
		n, b := owner()
		n.Step(0, Missed{})
		n.Step(0, Listed{Took: time.Second})
		actions := n.Step(0, admitAt(n, 0, b))
		n.Step(0, Flushed{7})
		n.Step(0, Dumped{Handoff: 7})
		n.Step(0, from(there, 7, Vote{}))
		for _, action := range actions {
			if poll, ok := action.(Poll); ok && c.answers {
				n.Step(0, Answered{Loan: Loan{Handoff: poll.ID, Worker: poll.Worker}})
			}
		}
		lists := slices.Contains(n.Step(pollTimeout, Tick{}), Action(ListSockets{}))
		if lists && c.accepted {
			n.Step(pollTimeout, Listed{Flows: []steering.Flow{theFlow}})
		} else if lists {
			n.Step(pollTimeout, Listed{})
		}
		s := n.sourceOf(b)
		if left := s != nil && s.state == committed; left == c.accepted || lists == c.answers {
			t.Errorf("%s: the bucket left = %t, and the kernel was asked = %t", name, left, lists)
		}
		if has[Decided](n.Step(pollTimeout, Listed{})) {
			t.Errorf("%s: the vote was counted again", name)
		}
		if c.accepted && b.entry(theFlow) == nil {
			t.Errorf("%s: the next handoff would miss it too", name)
		}
	}
}
