package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestATuplesNextGatewayIsToldThatItsClientMayRepeatTheLastACK(t *testing.T) {
	const left = 3 * time.Second
	lingers := func(steering.Flow) time.Duration { return left }
	closes := func(n *Node) { n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: NoSocket}}}) }
	opened := func() *Node {
		n, _ := owner()
		n.lingers = lingers
		n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}})
		return n
	}
	for name, source := range map[string]func() (*Node, scope){
		"by a handoff": func() (*Node, scope) {
			n := opened()
			closes(n)
			return n, scopeOf(false)
		},
		"by a follow-up": func() (*Node, scope) {
			n := opened()
			leaveAll(n)
			closes(n)
			return n, scopeOf(true)
		},
		"by a new agent": func() (*Node, scope) {
			n, _ := Recover(Config{Layout: newNode(0).layout}, 0, Leftovers{Lingers: lingers, Lingering: []steering.Flow{theFlow}})
			return n, scopeOf(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, sc := source()
			s := newSourceOf(n, sc)
			n.now = time.Second
			if p := s.prepare(); !slices.Equal(p.Earlier, []Ended{{Flow: theFlow, For: left - time.Second}}) {
				t.Errorf("it is told of %+v", p.Earlier)
			}
			n.now = left
			if p := s.prepare(); len(p.Earlier) > 0 {
				t.Errorf("once that is over, it is told of %+v", p.Earlier)
			}
		})
	}
}

func newSourceOf(n *Node, sc scope) *source {
	return &source{Node: n, scope: sc, parts: []*bucket{n.bucketOf(theFlow)}}
}
