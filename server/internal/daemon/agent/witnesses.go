package agent

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const maxWitnesses = 64

// witnesses are a few of the connections that have SACK, and so can answer a challenge at once.
// Newcomers push none out, so a stranger cannot make a gateway seem to have none.
type witnesses struct {
	flows  []steering.Flow
	others bool            // it has had a connection without
	slow   []steering.Flow // a few of those, which can only be tallied
}

func (w *witnesses) note(f steering.Flow, hasSACK bool) {
	if !hasSACK {
		if w.others = true; len(w.slow) < maxWitnesses/4 {
			w.slow = append(w.slow, f)
		}
	} else if len(w.flows) < maxWitnesses {
		w.flows = append(w.flows, f)
	}
}

// any forgets those that are no longer here. It also holds while every client so far has had SACK.
func (w *witnesses) any(isHere func(steering.Flow) bool) bool {
	left := func(f steering.Flow) bool { return !isHere(f) }
	w.flows, w.slow = slices.DeleteFunc(w.flows, left), slices.DeleteFunc(w.slow, left)
	return len(w.flows) > 0 || !w.others
}

// nominees mixes the two kinds, since the gate wakes four neighbours at a time, and all of one kind may have vanished.
func (w *witnesses) nominees() []steering.Flow {
	all := slices.Clone(w.flows)
	for i, f := range w.slow {
		all = slices.Insert(all, min(4*i, len(all)), f)
	}
	return all[:min(len(all), maxWitnesses)]
}

// hasWitness also tells the gate which they are.
func (l *loop) hasWitness() bool {
	has := l.witnesses.any(func(f steering.Flow) bool { return l.node.Where(f).Process != 0 })
	return l.gate.Nominate(l.witnesses.nominees()) == nil && has
}
