package handoff

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// It has no source that the next agent could ask, so only the gate's record says that its worker may have read from it.
func TestAFinishedHandshakeOutlivesTheAgentThatWokeIt(t *testing.T) {
	n, b := owner()
	n.recallOpenings([]steering.Opening{theOpening})
	actions := step(n, 0, NoSocket, Acknowledged{Keys: []steering.OpeningKey{{Flow: theFlow, Seq: theOpening.Seq}}})
	record := actionsOf[SetRecord](actions)[0]
	adopt := actionsOf[Adopt](n.Step(0, Restored{ID(record.Record.ID), []Result{{Socket: 1}}}))[0].Groups[0]

	actions = n.Step(0, Answered{Loan: adopt.Loan})
	woken := slices.IndexFunc(actions, func(a Action) bool { return has[Resume]([]Action{a}) })
	for _, set := range actionsOf[SetPhase](actions[:woken]) {
		record.Record.Phase = set.Phase
	}
	_, actions = Recover(Config{Self: n.self, Layout: n.layout}, 0, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
		Flows:   map[steering.Flow]steering.Route{theFlow: {Kind: steering.InHandoff, Slot: record.Slot}},
		Records: map[steering.Slot]steering.Record{record.Slot: record.Record},
		Sockets: []Observation{{Flow: theFlow, State: Open}},
	})
	if has[Destroy](actions) {
		t.Error("the next agent destroys a connection that is being served")
	}
}
