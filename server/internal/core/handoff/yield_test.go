package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func listsTheFlow(b *bucket) Message {
	return from(there, b.listID, Held{Claim: b.claim(), Flows: []HeldFlow{{Flow: theFlow, State: Open, Age: time.Hour}}})
}

// synAcksFenced follows the gate through actions, and calls visit before each.
func synAcksFenced(actions []Action, visit func(a Action, fenced bool)) (fenced bool) {
	for _, a := range actions {
		visit(a, fenced)
		if fence, ok := a.(FenceSynAcks); ok {
			fenced = slices.Contains(fence.Flows, theFlow)
		}
	}
	return fenced
}

// So it does not matter how long the agent is paused in between, or whether it dies, or a note is lost.
func TestNoSYNIsAnsweredBetweenTheLookAtATupleAndItsFence(t *testing.T) {
	for _, used := range []bool{false, true} {
		n, b := successor(time.Second)
		if used {
			n.become(b.add(theFlow), unattended)
		}
		actions := step(n, time.Second, TimeWait, listsTheFlow(b))
		left := synAcksFenced(actions, func(a Action, fenced bool) {
			switch a.(type) {
			case Flush, Look, SetFlow, Destroy:
				if !fenced {
					t.Errorf("a client could connect before %T, in %+v", a, actions)
				}
			}
		})
		if left || !has[Flush](actions) || has[Destroy](actions) != used || !b.entry(theFlow).heldBy(there.Addr) {
			t.Errorf("used before = %t: %+v", used, actions)
		}
	}
}

func TestAHandshakeFromJustBeforeTheFenceKeepsItsTuple(t *testing.T) {
	for _, pause := range []time.Duration{time.Millisecond, time.Minute} {
		now := time.Second
		n, b := successor(now)
		actions := n.Step(now, listsTheFlow(b))
		now += pause
		for _, ev := range []Event{Handshake{Flow: theFlow, At: now}, Flushed{}, Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}}} {
			actions = append(actions, n.Step(now, ev)...)
		}
		if e := b.entry(theFlow); has[Destroy](actions) || e.route.Kind != steering.Unknown || e.state != handshaking || !b.route.Quiet {
			t.Errorf("paused for %v: %+v", pause, actions)
		}
	}
}

func TestAnOwnerThatWasPausedAfterItsLookAnswersSYNsAgain(t *testing.T) {
	n, b := successor(time.Second)
	n.become(b.add(theFlow), unattended)
	actions := slices.Concat(n.Step(time.Second, listsTheFlow(b)), n.Step(time.Second, Flushed{}), n.Step(time.Minute, Observed{}))
	if synAcksFenced(actions, func(Action, bool) {}) || has[SetFlow](actions) {
		t.Errorf("it did %+v", actions)
	}
}

func TestAnOwnerKeepsATupleThoughItHasMissedTheNoteOfItsSYN(t *testing.T) {
	forget := func(n *Node, b *bucket) {
		for len(b.entries) < maxBucketFlows {
			b.add(nthFlow(1000 + len(b.entries)))
		}
		n.Step(n.now, Handshake{Flow: neighbour(n), Cookie: true}) // there is no room for it
	}
	miss := func(n *Node, _ *bucket) { n.Step(n.now, Missed{}) }
	for name, c := range map[string]struct {
		lose   func(*Node, *bucket)
		kernel KernelState
		until  time.Duration
	}{
		"a cookie that the ring lost":      {miss, NoSocket, handshakeTimeout},
		"a cookie that the ledger forgot":  {forget, NoSocket, handshakeTimeout},
		"a request socket":                 {miss, HalfOpen, handshakeTimeout},
		"a connection in its accept queue": {forget, Open, time.Minute},
	} {
		n, b := successor(0)
		c.lose(n, b)
		for now := time.Duration(0); now < c.until; now += time.Second {
			if step(n, now, c.kernel, listsTheFlow(b)); b.entry(theFlow) != nil && b.entry(theFlow).heldBy(there.Addr) {
				t.Fatalf("%s: after %v the new client's packets go to the holder, which has another connection", name, now)
			}
			if c.kernel == NoSocket && len(b.entries) > 1 {
				forget(n, b) // the flood goes on
			}
		}
		if step(n, c.until, c.kernel, listsTheFlow(b)); c.kernel != Open && !b.entry(theFlow).heldBy(there.Addr) {
			t.Errorf("%s: the holder waits for longer than a handshake is given", name)
		}
	}
}

func TestAFloodPushesOutNoHandshakeOnAListedTuple(t *testing.T) {
	n, b := successor(0)
	for len(b.entries) < maxBucketFlows {
		b.add(nthFlow(1000 + len(b.entries)))
	}
	n.makeRoom(b)
	step(n, 0, NoSocket, listsTheFlow(b))
	n.Step(9*time.Second, Handshake{Flow: theFlow, Cookie: true})
	n.makeRoom(b)
	if step(n, 11*time.Second, NoSocket, listsTheFlow(b)); b.entry(theFlow).state != handshaking {
		t.Error("its client has 8 s left, and the holder has its tuple")
	}
}

// No client can have had its SYN-ACK.
func TestASocketThatBeganBehindTheFenceIsEnded(t *testing.T) {
	n, b := successor(time.Second)
	step(n, time.Second, NoSocket, listsTheFlow(b))
	if !has[Destroy](n.Step(time.Second, Handshake{Flow: theFlow, At: time.Second})) || !b.entry(theFlow).heldBy(there.Addr) {
		t.Error("it has taken the tuple from its holder, or is in the way")
	}
	for _, state := range []KernelState{HalfOpen, Open} {
		_, actions := Recover(Config{Self: n.self, Layout: n.layout}, time.Second, Leftovers{
			Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
			Flows:   map[steering.Flow]steering.Route{theFlow: b.entry(theFlow).route},
			Sockets: []Observation{{Flow: theFlow, State: state}},
		})
		if !has[Destroy](actions) {
			t.Errorf("a new agent leaves one in state %d", state)
		}
	}
}
