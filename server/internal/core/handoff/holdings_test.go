package handoff

import (
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// overlapping has Nodes that have ended one handoff since their last write, with the ID of another that is undecided.
var overlapping = map[string]func() (*Node, ID){
	"source": func() (*Node, ID) {
		n := newNode(0)
		n.own(n.bucket(1), 5)
		n.own(n.bucket(2), 5)
		n.Step(0, Intend{Moves: []Move{{1, there}, {2, there}}})
		stored(n)
		n.Step(0, Start{Request: 1, Buckets: []steering.Bucket{1}})
		n.Step(0, Start{Request: 2, Buckets: []steering.Bucket{2}, Patience: maxPatience})
		hear(n, n.sources[0].id, Admit{Handoff: 7})
		for _, ev := range []Event{Flushed{7}, Dumped{Handoff: 7}, from(there, 7, Vote{}), Settled{7}, from(there, 7, Ack{})} {
			n.Step(0, ev)
		}
		return n, n.sources[0].id
	},
	"target": func() (*Node, ID) {
		n := newNode(0)
		n.Step(0, Tick{})
		stored(n)
		first, second := offer(n, 1, 0).(Admit).Handoff, offer(n, 2, 0).(Admit).Handoff
		hear(n, first, Prepare{})
		n.Step(0, Restored{Handoff: first})
		hear(n, first, Decision{Commit: true})
		return n, second
	},
}

func TestOverlappingHandoffsShareAWrite(t *testing.T) {
	for role, setUp := range overlapping {
		n, _ := setUp()
		if has[Publish](n.Step(batchInterval-1, Tick{})) {
			t.Errorf("the %s did not wait for its next handoff", role)
		}
		if !has[Publish](n.Step(batchInterval, Tick{})) {
			t.Errorf("the %s waited too long for its next handoff", role)
		}
	}
}

func TestNoOtherWriteWaitsForAHandoff(t *testing.T) {
	for role, setUp := range overlapping {
		for after, happen := range map[string]func(*Node, ID){
			"the last handoff ended": func(n *Node, id ID) { hear(n, id, Refuse{}); hear(n, id, Decision{}) },
			"another change":         func(n *Node, _ ID) { n.touch(n.bucket(3)) },
			"another source's only handoff": func(n *Node, _ ID) {
				admit := only[Message](t, n.Step(0, from(elsewhere, 9, Offer{Claims: []steering.Claim{{Bucket: 3, Epoch: 2}}})))
				id := admit.Body.(Admit).Handoff
				for _, ev := range []Event{from(elsewhere, id, Prepare{}), Restored{Handoff: id}, from(elsewhere, id, Decision{Commit: true})} {
					n.Step(0, ev)
				}
			},
		} {
			n, id := setUp()
			if happen(n, id); !has[Publish](n.Step(publishInterval, Tick{})) {
				t.Errorf("the %s put off its write after %s", role, after)
			}
		}
	}
}

func TestHandoffsThatAreSpreadOutShareAWriteAndTheLastWaitsForNothing(t *testing.T) {
	source, target := newNode(0), newNode(0)
	var moves []Move
	for b := range steering.Bucket(3) {
		source.own(source.bucket(b), 1)
		moves = append(moves, Move{b, there})
	}
	source.Step(0, Intend{Moves: moves})
	target.Step(0, Tick{})
	stored(source)
	stored(target)
	for i, m := range moves {
		o := only[Message](t, source.Step(0, Start{Request: 1, Buckets: []steering.Bucket{m.Bucket}}))
		id := only[Message](t, hear(target, o.ID, o.Body)).Body.(Admit).Handoff
		for _, ev := range []Event{from(there, id, Prepare{}), Restored{Handoff: id}, from(there, id, Decision{Commit: true})} {
			target.Step(0, ev)
		}
		hear(source, o.ID, Admit{Handoff: id})
		for _, ev := range []Event{Flushed{id}, Dumped{Handoff: id}, from(there, id, Vote{}), Settled{id}, from(there, id, Ack{})} {
			source.Step(0, ev)
		}
		for role, n := range map[string]*Node{"source": source, "target": target} {
			if wrote := has[Publish](n.Step(0, Tick{})); wrote != (i == len(moves)-1) {
				t.Errorf("after handoff %d, did the %s write? %v", i, role, wrote)
			}
		}
	}
}
