package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The connection began 8 s into a pause of 20 s. So the TIME_WAIT that is said to be 2 s old is really 22 s old.
func TestAPausedGatewaysTimeWaitEndsNoConnectionWhateverBecomesOfTheBucket(t *testing.T) {
	const paused, born, woke = time.Minute, time.Minute + 8*time.Second, time.Minute + 20*time.Second
	raise := func(n *Node, b *bucket, soleAt time.Duration) {
		n.Step(woke, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 1029}}, SoleAt: soleAt})
	}
	for name, history := range map[string]func(*Node, *bucket){
		"its agent restarted, or it moved": func(n *Node, b *bucket) { n.ownAs(b, 6, true) },
		"its successor raised the claim":   func(n *Node, b *bucket) { n.ownAs(b, 6, true); raise(n, b, woke) },
		"its first owner came back":        func(n *Node, b *bucket) { raise(n, b, paused/2) },
	} {
		n, b := owner()
		n.Step(born, Handshake{Flow: theFlow, At: born})
		n.Step(born, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		history(n, b)
		if b.askedAt = woke; n.winner(b, HeldFlow{theFlow, TimeWait, 2 * time.Second}, there, kernelStates{theFlow: Open}) != theOwner {
			t.Errorf("%s, and a live connection is ended for one that was over before it began", name)
		}
	}
}

func TestAPausedGatewayAgesOnlyWhatIsSurelyOlderThanItsSuccessors(t *testing.T) {
	const proof, now = time.Minute, time.Minute + 2*time.Second
	for name, c := range map[string]struct {
		born  time.Duration
		quiet bool
		want  winner
	}{
		"before its last proof":     {proof - time.Second, false, theOwner},
		"perhaps after it woke":     {proof + time.Second, false, theHolder},
		"with holders still to ask": {proof - time.Second, true, theHolder},
	} {
		holder, b := owner()
		holder.ownAs(b, 5, c.quiet)
		holder.Step(c.born, Handshake{Flow: theFlow, At: c.born})
		holder.Step(now, Superseded{By: []Owner{{steering.Claim{Bucket: b.id, Epoch: 6}, there}}, PausedAfter: proof})
		held := HeldFlow{theFlow, Open, holder.listedAge(b.entry(theFlow))}

		n, b := owner()
		n.Step(time.Hour-12*time.Second, Handshake{Flow: theFlow})
		n.Step(time.Hour, Observed{[]Observation{{Flow: theFlow, State: Open}}})
		if b.askedAt = time.Hour; n.winner(b, held, there, kernelStates{theFlow: Open}) != c.want {
			t.Errorf("a socket that began %s is listed as %v old", name, held.Age)
		}
	}
}

// In each case nothing but the holder's clock says which is the newer.
func TestANewerTimeWaitBeatsAConnectionThatNoProofShowsToBeTheOlder(t *testing.T) {
	const born = 6 * time.Second
	for name, c := range map[string]struct {
		owner  func() (*Node, *bucket)
		soleAt time.Duration
	}{
		"it began while the store was out": {owner, time.Second},
		"its bucket was quiet":             {quietOwner, born + time.Second},
		"its agent has restarted":          {owner, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bug := testkit.KnownBug(t, "H12e")
			n, b := c.owner()
			n.Step(time.Minute, Inherit{Claims: []steering.Claim{{Bucket: b.id, Epoch: 1029}}, SoleAt: c.soleAt})
			e := b.add(theFlow)
			e.state, e.born, b.askedAt = served, born, time.Minute
			if n.winner(b, HeldFlow{theFlow, TimeWait, time.Second}, there, kernelStates{theFlow: Open}) != theHolder {
				bug.Errorf("nothing is left to acknowledge the client's last FIN again")
			}
		})
	}
}
