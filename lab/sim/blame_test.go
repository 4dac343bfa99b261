package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// If the judge took a refused group's copy for the real one, no drain would have to wait for its last bytes.
func TestTheJudgeFollowsAnEndedClientOnlyIfItsGroupLeaves(t *testing.T) {
	const id, slot = handoff.ID(7), steering.Slot(1)
	for legRoute, leaves := range map[steering.Route]bool{{Kind: steering.InHandoff, Slot: slot}: true, {Kind: steering.Local}: false} {
		w := &world{attempts: map[handoff.ID]*attempt{}, activity: Activity{}}
		w.dice = rand.New(rand.NewPCG(1, 0))
		w.build()
		source, target := w.machines[0].current, w.machines[1].current

		client, leg := &conn{world: w, tuple: w.tuples[0]}, &conn{world: w, tuple: w.tuples[1]}
		client.legs, leg.client, w.conns = []*conn{leg}, client, []*conn{client, leg}
		for _, c := range w.conns {
			c.home = source.kernel.open(c, 1, handoff.Open)
			copied := target.kernel.open(c, 1, handoff.Open)
			copied.restoredBy, copied.ended = id, c == client
		}
		source.gate.flows[client.index], source.gate.flows[leg.index] = steering.Route{Kind: steering.Forward}, legRoute

		source.noteDecision(slot, steering.Record{ID: uint64(id), Peer: target.self, Phase: steering.Committed})
		if left := client.home.host == target; left != leaves {
			t.Errorf("its leg has left: %v, but it has: %v", leaves, left)
		}
	}
}
