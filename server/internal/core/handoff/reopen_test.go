package handoff

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The client begins again whenever it likes and never finishes, whether the agent has restarted or not.
func TestNoRunOfUnfinishedHandshakesHoldsADrainForLong(t *testing.T) {
	const tick = 250 * time.Millisecond
	for seed := range uint64(1000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		n, b := owner()
		n.Step(0, Handshake{Flow: theFlow, Cookie: dice.IntN(2) == 0})
		leaveAll(n)
		bound := handshakeTimeout
		if seed%2 == 0 {
			n, _ = Recover(Config{Self: n.self, Layout: n.layout}, 0, Leftovers{
				Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
				Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}},
			})
			n.Step(0, Admission{Draining: true})
			recallAll(n, 0)
			bound *= 2
		}
		e, kernel, rarity := n.bucket(b.id).entry(theFlow), NoSocket, 1+dice.IntN(40)
		for now := tick; e.state == handshaking; now += tick {
			if now > bound+tick {
				t.Fatalf("seed %d: it is still waited for after %v", seed, now)
			}
			if recallAll(n, now); dice.IntN(rarity) == 0 {
				kernel = []KernelState{NoSocket, HalfOpen}[dice.IntN(2)]
				n.Step(now, Handshake{Flow: theFlow, Cookie: kernel == NoSocket, At: now})
			}
			n.Step(now, Observed{[]Observation{{Flow: theFlow, State: kernel}}})
		}
	}
}

// The port's first client has given up. The next sends a SYN every second, and the gate answers it if the tuple's route allows.
func TestAClientThatFollowsAnAbandonedHandshakeHasItsTimeInADrain(t *testing.T) {
	for name, leave := range map[string]func(*Node, *bucket){
		"the drain moves its bucket": func(n *Node, b *bucket) {
			n.Step(0, Admission{Draining: true})
			n.pin(b.entry(theFlow))
			n.forward(b, there.Addr, 6)
		},
		"its bucket had left before": func(n *Node, b *bucket) {
			n.pin(b.entry(theFlow))
			n.forward(b, there.Addr, 6)
			n.Step(0, Admission{Draining: true})
		},
	} {
		for syn := time.Duration(0); syn < handshakeTimeout; syn += time.Second {
			n, b := owner()
			n.Step(0, Handshake{Flow: theFlow, Cookie: true})
			leave(n, b)
			e, answered := b.entry(theFlow), time.Duration(-1)
			if syn == 0 && !e.route.IsSealedToOthers(0) {
				t.Errorf("%s, and until a Recall its route is %+v", name, e.route)
			}
			for now := time.Duration(0); e.state == handshaking; now += time.Second {
				if recallAll(n, now); answered < 0 && now >= syn && !e.route.IsSealedToOthers(now) {
					answered = now
					n.Step(now, Handshake{Flow: theFlow, Cookie: true, At: now})
				}
				last := max(answered, 0) // or the first client's
				if has[Destroy](n.Step(now, Observed{[]Observation{{Flow: theFlow}}})) && now < last+handshakeTimeout {
					t.Errorf("%s: it is given up %v after its SYN-ACK", name, now-last)
				}
			}
		}
	}
}

func TestATupleIsSealedToOthersOnlyWhileADrainWaitsForItsHandshake(t *testing.T) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow})
	e := b.entry(theFlow)
	sealed := func(now time.Duration, want bool, when string) {
		t.Helper()
		if e.route.IsSealedToOthers(now) != want || e.route.IsSealed(now) {
			t.Errorf("%s, its route is %+v", when, e.route)
		}
	}
	n.pin(e)
	sealed(0, false, "with no drain")
	leaveAll(n)
	sealed(handshakeTimeout, true, "in a drain")
	if has[SetFlow](n.Step(handshakeTimeout, from(there, 0, Recall{b.claim()}))) {
		t.Error("each of a flood's routes would be written again")
	}
	sealed(time.Minute, false, "with no word from its owner")
	recallAll(n, time.Minute)
	sealed(time.Minute, true, "once that is heard again")
	n.Step(time.Minute, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	sealed(time.Minute, false, "once it has finished")
}

// A new agent only supposes that the tuple has a handshake. The first that it sees must not wait for a Recall to be sealed.
func TestTheFirstHandshakeThatANewAgentSeesSealsItsTupleToOthers(t *testing.T) {
	old, b := owner()
	n, _ := Recover(Config{Self: old.self, Layout: old.layout}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: {Kind: steering.Forward, Epoch: 6, Peer: there.Addr}},
		Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.Local}},
	})
	n.Step(0, Admission{Draining: true})
	n.Step(time.Second, Handshake{Flow: theFlow, Cookie: true, At: time.Second})
	if route := n.bucket(b.id).entry(theFlow).route; !route.IsSealedToOthers(handshakeTimeout) || route.IsSealed(time.Second) {
		t.Errorf("its route is %+v", route)
	}
}

// The handshake may have finished, and its connection closed, while no agent ran.
func TestANewAgentLiftsTheSealOfAHandshakeThatItOnlySupposes(t *testing.T) {
	for _, sockets := range [][]Observation{nil, {{Flow: theFlow, State: HalfOpen}}} {
		old, b := owner()
		n, _ := Recover(Config{Self: old.self, Layout: old.layout}, 0, Leftovers{
			Buckets: map[steering.Bucket]steering.Route{b.id: {Kind: steering.Forward, Epoch: 6, Peer: there.Addr}},
			Flows:   map[steering.Flow]steering.Route{theFlow: steering.SealedToOthers(othersSeal)},
			Sockets: sockets,
		})
		if route := n.bucket(b.id).entry(theFlow).route; route.Kind != steering.Local || route.IsSealedToOthers(0) != (sockets != nil) {
			t.Errorf("with the sockets %v, its route is %+v", sockets, route)
		}
	}
}
