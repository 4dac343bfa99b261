package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestTheNewerSocketHasTheTupleThoughBothAgentsHaveRestarted(t *testing.T) {
	const now = time.Hour
	f := nthFlow(1)
	restarted := func(born time.Duration) (*Node, *entry) {
		layout := newNode(0).layout
		n, _ := Recover(Config{Self: here, Layout: layout}, now, Leftovers{
			Buckets: map[steering.Bucket]steering.Route{layout.Bucket(f): {Kind: steering.Local, Epoch: 1}},
			Sockets: []Observation{{Flow: f, State: Open}},
			Birth:   func(steering.Flow) time.Duration { return born },
		})
		return n, n.bucketOf(f).entry(f)
	}
	for want, holderBorn := range map[winner]time.Duration{theOwner: time.Minute, theHolder: 3 * time.Minute} {
		holder, its := restarted(holderBorn)
		owner, own := restarted(2 * time.Minute)
		own.bucket.askedAt = now
		held := HeldFlow{Flow: f, State: Open, Age: holder.age(its)}
		if got := owner.winner(own.bucket, held, there, kernelStates{f: Open}); got != want {
			t.Errorf("with the holder's from %v, the winner is %d and not %d", holderBorn, got, want)
		}
	}
}

func TestASYNCookieThatOutlivesItsAgentKeepsItsAge(t *testing.T) {
	const born = time.Minute
	b := newNode(0).layout.Bucket(theFlow)
	n, _ := Recover(Config{Self: here, Layout: newNode(0).layout}, time.Hour, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b: {Kind: steering.Local, Epoch: 1}},
		Birth:   func(steering.Flow) time.Duration { return born },
	})
	n.Step(time.Hour, Joined{Worker: 1, Port: vip.Port(), Capacity: 1})
	n.Step(time.Hour, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if age := n.age(n.bucket(b).entry(theFlow)); age != time.Hour-born {
		t.Errorf("its age is %v", age)
	}
}

// A machine that was paused wakes to a later SYN, and then to the ACK of a client that has long given up.
func TestASocketIsDatedByTheHandshakeThatOpenedItAndNotByTheLatest(t *testing.T) {
	const first, live, woke = time.Second, 10 * time.Second, 16 * time.Second
	for name, opens := range map[string]Event{
		"accepted":           Opened{Worker: 1, Socket: 1, Flow: theFlow},
		"in an accept queue": Observed{[]Observation{{Flow: theFlow, State: Open}}},
	} {
		holder, b := owner()
		holder.birth = func(steering.Flow) time.Duration { return first }
		holder.Step(first, Handshake{Flow: theFlow, Cookie: true, At: first})
		holder.Step(woke, Handshake{Flow: theFlow, Cookie: true, At: woke})
		holder.Step(woke, opens)
		held := HeldFlow{Flow: theFlow, State: Open, Age: holder.age(b.entry(theFlow))}

		n, b := owner()
		n.Step(live, Handshake{Flow: theFlow, At: live})
		n.Step(woke, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		if b.askedAt = woke; n.winner(b, held, there, kernelStates{theFlow: Open}) != theOwner {
			t.Errorf("%s, the old socket says that it is %v old, and the live one is ended", name, held.Age)
		}
	}
}

// The owner has come back with a socket that its client gave up. The port's next connection has ended on the holder, and may repeat its FIN.
func TestATimeWaitHasItsTupleOnlyIfItIsKnownToBeTheNewer(t *testing.T) {
	const born, now = 6 * time.Second, 18 * time.Second
	for age, want := range map[time.Duration]winner{3 * time.Second: theHolder, now - born: theOwner, 15 * time.Second: theOwner, 0: theOwner} {
		n, b := owner()
		n.Step(born, Handshake{Flow: theFlow, At: born})
		n.Step(now, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		n.Step(now, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 1029}}, SoleAt: born + time.Second})
		held := HeldFlow{Flow: theFlow, State: TimeWait, Age: age}
		if b.askedAt = now; n.winner(b, held, there, kernelStates{theFlow: Open}) != want {
			t.Errorf("at the age of %v, the wrong one has it", age)
		}
		if b.entry(theFlow).born = 0; n.winner(b, held, there, kernelStates{theFlow: Open}) != theOwner {
			t.Errorf("at the age of %v, it ends a connection whose age is not known", age)
		}
	}
}

// successorOfAPausedGateway has a connection that began 8 s into a pause of 20 s, which the last owner's clock has missed.
// So what that gateway says is 2 s old is really 22 s old.
func successorOfAPausedGateway(held KernelState) winner {
	const paused, woke = time.Minute, time.Minute + 20*time.Second
	n := newNode(0)
	b := n.bucketOf(theFlow)
	n.Step(paused+5*time.Second, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 5}}})
	n.Step(paused+8*time.Second, Handshake{Flow: theFlow})
	n.Step(woke, Observed{[]Observation{{Flow: theFlow, State: Open}}})
	b.askedAt = woke
	return n.winner(b, HeldFlow{theFlow, held, 2 * time.Second}, there, kernelStates{theFlow: Open})
}

func TestAPausedGatewaysTimeWaitDoesNotEndItsSuccessorsConnection(t *testing.T) {
	if successorOfAPausedGateway(TimeWait) != theOwner {
		t.Error("a live connection is ended for one that was over before it began")
	}
}

func TestAPausedGatewaysAbandonedSocketDoesNotEndItsSuccessorsConnection(t *testing.T) {
	bug := testkit.KnownBug(t, "X12b")
	if successorOfAPausedGateway(Open) != theOwner {
		bug.Errorf("a live connection is ended for one that its client had given up")
	}
}
