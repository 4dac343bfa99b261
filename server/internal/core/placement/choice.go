package placement

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Record counts, for each target, the rounds in a row that it has failed in one drain or move.
type Record map[steering.Peer]int

const (
	// roundsForgiven is how many rounds a target may fail and lose no rank. A busy moment can spoil one.
	roundsForgiven = 1
	// troubleRank is added for a target that says what is wrong with it, again for each service
	// that it could not serve, again if it lacks a backend, and again if it is unfit.
	troubleRank = 2
)

// Note records how a round went for a target.
func (r Record) Note(target steering.Peer, failed bool) {
	if r[target]++; !failed {
		delete(r, target)
	}
}

// Rank is zero for a target with nothing against it, and otherwise higher.
func (r Record) Rank(t Target) int {
	rank := r[t.Peer] / (roundsForgiven + 1)
	if t.Trouble.Given() {
		rank += troubleRank * (1 + t.Unserved)
	}
	if t.NoBackend {
		rank += troubleRank
	}
	if t.Unfit {
		rank += troubleRank
	}
	return rank
}

// Choose parts the targets that have the least against them from the rest. Since it only compares,
// each gets another turn once the others have failed too, and it never leaves a drain with none.
func (r Record) Choose(targets []Target) (best, rest []Target) {
	for _, t := range targets {
		if slices.ContainsFunc(targets, func(other Target) bool { return r.Rank(other) < r.Rank(t) }) {
			rest = append(rest, t)
		} else {
			best = append(best, t)
		}
	}
	return best, rest
}

// Objection says why Choose has left t out.
func (t Target) Objection() reason.Reason {
	if t.Trouble.Given() {
		return t.Trouble
	} else if t.NoBackend {
		return reason.NoWorker.Because("one of its servers reaches none of its backends")
	}
	return reason.ConnectionsRefused.Because("its handoffs have failed")
}
