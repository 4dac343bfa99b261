package agent

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const maxWitnesses = 64

// witnesses are a few of the connections that have SACK, without which no client can answer a challenge.
// Newcomers push none out, so a stranger cannot make a gateway seem to have none.
type witnesses struct {
	flows  []steering.Flow
	others bool // it has had a connection without
}

func (w *witnesses) note(f steering.Flow, hasSACK bool) {
	if !hasSACK {
		w.others = true
	} else if len(w.flows) < maxWitnesses {
		w.flows = append(w.flows, f)
	}
}

// any forgets those that are no longer here. It also holds while every client so far has had SACK.
func (w *witnesses) any(isHere func(steering.Flow) bool) bool {
	w.flows = slices.DeleteFunc(w.flows, func(f steering.Flow) bool { return !isHere(f) })
	return len(w.flows) > 0 || !w.others
}

// noteArrival tells the gate too, for the sake of the next agent.
func (l *loop) noteArrival(f steering.Flow, hasSACK bool) {
	if l.witnesses.note(f, hasSACK); hasSACK {
		l.gate.NoteSACK(f)
	}
}

// hasWitness also tells the gate which they are.
func (l *loop) hasWitness() bool {
	has := l.witnesses.any(func(f steering.Flow) bool { return l.node.Where(f).Process != 0 })
	return l.gate.Nominate(l.witnesses.flows) == nil && has
}
