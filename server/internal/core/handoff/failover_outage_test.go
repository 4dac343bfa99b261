package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestNobodyIsHurriedForWhatAnOutageHasDelayed(t *testing.T) {
	const s = time.Second
	askers := map[string]func(n *Node, b *bucket, now time.Duration) []Action{
		"a drain": func(n *Node, b *bucket, now time.Duration) []Action {
			n.Step(now, Admission{Draining: true})
			n.Step(now, Intend{Moves: []Move{{b.id, there}}})
			_, version := n.Holdings()
			n.Step(now, Published{version})
			n.Step(now, Start{Request: 1, Buckets: []steering.Bucket{b.id}})
			return n.Step(now, from(there, n.sources[0].id, Admit{Handoff: 7}))
		},
		"a worker's exit": func(n *Node, _ *bucket, now time.Duration) []Action {
			n.Step(now, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 1})
			n.Step(now, Ready{Worker: 2})
			n.Step(now, Retiring{Worker: 1})
			return n.Step(now, Tick{})
		},
	}
	for name, c := range map[string]struct {
		born, healed, asked time.Duration // the outage begins at 10 s
		urgent              bool
	}{
		"with no outage":        {born: s, asked: 20 * s, urgent: true},
		"during it":             {born: s, healed: 20 * s, asked: 20 * s},
		"as long again after":   {born: s, healed: 20 * s, asked: 30 * s},
		"later":                 {born: s, healed: 20 * s, asked: 31 * s, urgent: true},
		"well after a long one": {born: s, healed: 60 * s, asked: 76 * s, urgent: true},
		"for a newer client":    {born: 21 * s, healed: 20 * s, asked: 22 * s, urgent: true},
	} {
		for asker, ask := range askers {
			n, b := owner()
			n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
			b.entry(theFlow).born = c.born
			for now := 10 * s; now <= c.healed; now += s {
				n.Step(now, Unleased{})
			}
			actions := ask(n, b, c.asked)
			i := slices.IndexFunc(actions, func(a Action) bool { _, ok := a.(Yield); return ok })
			if i < 0 || actions[i].(Yield).Urgent != c.urgent {
				t.Errorf("%s, %s did %+v", name, asker, actions)
			}
		}
	}
}
