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
			n.Step(0, Admission{Draining: true, Limited: true})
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
			n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: kernel}}})
		}
	}
}
