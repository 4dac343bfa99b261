package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// leaveAll makes stragglers of all that n has, in a drain whose target is well.
func leaveAll(n *Node) {
	n.Step(0, Admission{Draining: true, Limited: true})
	for _, b := range n.met.inOrder() {
		for _, e := range b.entries {
			n.pin(e)
		}
		n.forward(b, there.Addr, 6)
	}
	recallAll(n, 0)
}

func recallAll(n *Node, now time.Duration) {
	for _, b := range n.met.inOrder() {
		n.Step(now, from(there, 0, Recall{b.claim()}))
	}
}

// tickWithNoSockets is a Tick on a kernel that has nothing. Every offer is refused.
func tickWithNoSockets(n *Node, now time.Duration) {
	for _, action := range n.Step(now, Tick{}) {
		switch a := action.(type) {
		case Look:
			var seen Observed
			for _, f := range a.Flows {
				seen.Observations = append(seen.Observations, Observation{Flow: f})
			}
			n.Step(now, seen)
		case Message:
			n.Step(now, from(there, a.ID, Refuse{}))
		}
	}
}

func TestAFloodsStragglersAreCountedWithoutGoingThroughThem(t *testing.T) {
	t.Parallel()
	n := ownerOfAll(4096)
	sendFlood(n, maxHandshakes)
	leaveAll(n)
	for _, b := range n.met.inOrder() {
		clear(b.entries[1:]) // so that going through them panics
	}
	n.nextSweep = time.Hour
	if has[Message](n.Step(0, Tick{})) {
		t.Error("a follow-up began, with nothing to move or to tell")
	}
	blockers, examples := n.Blockers()
	if got := n.Status().Stragglers; got != maxHandshakes || blockers[Unfinished] != got || !examples[Unfinished].Flow.Client.IsValid() {
		t.Errorf("%d stragglers: %v, such as %v", got, blockers, examples)
	}
}

func TestAFloodsHandshakesAreEndedSoonAfterTheirTime(t *testing.T) {
	t.Parallel()
	const flood = maxHandshakes / 4
	n := ownerOfAll(256)
	sendFlood(n, flood)
	leaveAll(n)
	for now := time.Duration(0); now < handshakeTimeout+time.Second; now += n.TickInterval() {
		if now > n.met.inOrder()[0].heardUntil-ownerSilence+recallInterval {
			recallAll(n, now)
		}
		if now < handshakeTimeout && n.handshakes != flood {
			t.Fatalf("only %d were waited for at %v", n.handshakes, now)
		}
		tickWithNoSockets(n, now)
	}
	if n.handshakes > 0 {
		t.Errorf("a second after their time, %d are left", n.handshakes)
	}
}

func TestOpeningAHandshakeAgainBuysNoTimeFromADrain(t *testing.T) {
	for name, again := range map[string]Handshake{"a request socket": {Flow: theFlow}, "a cookie": {Flow: theFlow, Cookie: true}} {
		for _, between := range []KernelState{NoSocket, HalfOpen} {
			n, _ := owner()
			n.Step(0, Handshake{Flow: theFlow})
			leaveAll(n)
			var actions []Action
			for now := time.Second; now <= handshakeTimeout; now += time.Second {
				recallAll(n, now)
				n.lookedAt = now
				if now == handshakeTimeout-time.Second {
					n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: between}}})
					n.Step(now, again)
				}
				state := map[bool]KernelState{false: HalfOpen, true: NoSocket}[again.Cookie && now >= handshakeTimeout-time.Second]
				if actions = n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: state}}}); has[Destroy](actions) != (now == handshakeTimeout) {
					t.Errorf("with %s after state %d, at %v: %+v", name, between, now, actions)
				}
			}
		}
	}
}

func TestADrainSealsAStragglersTupleOnlyWhileItsOwnerIsHeard(t *testing.T) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	leaveAll(n)
	sealed := func(now time.Duration, want bool, when string) {
		t.Helper()
		if got := b.entry(theFlow).route.IsSealed(now); got != want {
			t.Errorf("%s, sealed = %t", when, got)
		}
	}
	sealed(0, false, "in its first handshake")
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	sealed(0, false, "in its first connection, which an application may keep long after its client has left")
	n.Step(0, Handshake{Flow: theFlow})
	sealed(0, true, "once it has begun again")
	n.pin(b.entry(theFlow))
	sealed(recallInterval, true, "after a follow-up has left it behind")
	sealed(2*recallInterval, false, "with no word from its owner")
	recallAll(n, time.Minute)
	sealed(time.Minute, true, "after a Recall")

	flows := map[steering.Flow]steering.Route{theFlow: b.entry(theFlow).route}
	next, _ := Recover(Config{Self: here, Layout: n.layout}, time.Minute, Leftovers{Buckets: map[steering.Bucket]steering.Route{b.id: b.route}, Flows: flows})
	if !next.bucketOf(theFlow).entry(theFlow).live() {
		t.Error("the next agent took the seal for the end of a TIME_WAIT")
	}

	n.Step(time.Hour, Admission{})
	recallAll(n, time.Hour)
	sealed(time.Hour, false, "after an undrain")
}

func TestACookieThatComesBackBeforeItsOwnerIsToldOfItsEndKeepsItsConnection(t *testing.T) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	leaveAll(n)
	n.Step(0, Admission{})
	step(n, 2*handshakeTimeout, NoSocket, Tick{})
	if e := b.entry(theFlow); e.state != gone || e.route.Kind != steering.Local {
		t.Fatalf("its state is %d, and its route %+v", e.state, e.route)
	}
	if n.Step(2*handshakeTimeout, Opened{Worker: 1, Socket: 1, Flow: theFlow}); b.entry(theFlow).state != served {
		t.Error("a follow-up would say that it has ended, and its client would be reset")
	}
}

// A paused agent reads all its handshakes first, and only then that the earlier one was finished.
func TestADrainGivesACookieItsTimeIfAnEarlierOneOnItsTupleCameBack(t *testing.T) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	leaveAll(n)
	n.Step(9*time.Second, Handshake{Flow: theFlow, Cookie: true, At: 8 * time.Second})
	n.Step(9*time.Second, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	n.Step(9*time.Second, Closed{Worker: 1, Socket: 1})
	if step(n, 11*time.Second, NoSocket, Tick{}); !b.entry(theFlow).live() {
		t.Error("it gave up on a cookie that is 3 s old")
	}
}

func TestAFloodsFollowUpsDoNotTakeTheTurnsOfConnections(t *testing.T) {
	t.Parallel()
	n := ownerOfAll(1024)
	sendFlood(n, maxHandshakes/4)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	leaveAll(n)
	for _, b := range n.met.inOrder() {
		for _, e := range b.entries {
			if e.state == handshaking {
				n.writeOff(e)
			}
		}
	}
	n.Step(0, Tick{})
	if begun := n.sourceOf(n.bucketOf(theFlow)) != nil; !begun || len(n.sources) != maxBareFollowUps+1 {
		t.Errorf("%d follow-ups have begun, and the connection's: %v", len(n.sources), begun)
	}
}

// The drain had given up a tuple's handshake. A new client's SYN was held by the follow-up that was to say so, which aborted.
func TestASYNThatAnAbortedFollowUpLetsInGetsItsTime(t *testing.T) {
	const now = handshakeTimeout + time.Second
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow})
	leaveAll(n)
	for at := time.Duration(0); at <= now; at += recallInterval {
		recallAll(n, at)
	}
	halfOpen := Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}}
	if !has[Destroy](n.Step(now, halfOpen)) {
		t.Fatal("the first handshake was not given up")
	}
	new(stragglers).undo(&source{Node: n}, b)
	n.Step(now, Handshake{Flow: theFlow, At: now})
	if has[Destroy](n.Step(now+sweepInterval, halfOpen)) {
		t.Errorf("a client that has just had its SYN-ACK loses its socket, and will be reset")
	}
}
