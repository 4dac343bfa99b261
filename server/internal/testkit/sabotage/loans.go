package sabotage

import (
	"maps"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// loans follows an agent's actions, to know which connections each handoff carries.
type loans struct {
	flows map[handoff.ID]map[handoff.Loan]steering.Flow
	slots [steering.Slots]handoff.ID
}

// note returns the connections that the action's handoff has on loan as the action begins.
func (l *loans) note(action handoff.Action) []steering.Flow {
	id := l.handoffOf(action)
	carried := slices.Collect(maps.Values(l.flows[id]))
	switch a := action.(type) {
	case handoff.SetRecord:
		l.slots[a.Slot] = id
	case handoff.Yield:
		l.add(a.Groups)
	case handoff.Adopt:
		l.add(a.Groups)
	case handoff.Resume:
		for _, v := range a.Verdicts {
			l.remove(v.Loan)
		}
	case handoff.Release:
		for _, loan := range a.Loans {
			l.remove(loan)
		}
	}
	return carried
}

// handoffOf knows messages, and writes to a handoff's record. For the rest it returns zero.
func (l *loans) handoffOf(action handoff.Action) handoff.ID {
	switch a := action.(type) {
	case handoff.SetRecord:
		return handoff.ID(a.Record.ID)
	case handoff.SetPhase:
		return l.slots[a.Slot]
	case handoff.Message:
		return a.ID
	}
	return 0
}

func (l *loans) add(groups []handoff.Group) {
	if l.flows == nil {
		l.flows = map[handoff.ID]map[handoff.Loan]steering.Flow{}
	}
	for _, g := range groups {
		if l.flows[g.Handoff] == nil {
			l.flows[g.Handoff] = map[handoff.Loan]steering.Flow{}
		}
		l.flows[g.Handoff][g.Loan] = g.Flow
	}
}

func (l *loans) remove(loan handoff.Loan) {
	if delete(l.flows[loan.Handoff], loan); len(l.flows[loan.Handoff]) == 0 {
		delete(l.flows, loan.Handoff)
	}
}
