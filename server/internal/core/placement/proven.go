package placement

import (
	"cmp"
	"slices"
)

// A Tally is how many buckets a round meant for a target, and how many of those it took.
type Tally struct {
	Target
	Planned, Taken int
}

// Proven returns the targets for what a round has left over: the half that took most of their shares. A fresh choice among
// hundreds would meet other slow machines, and wait for their probes. See journal/measurements/where-the-time-goes.md.
// It returns none if those would be few, if nothing is left, or if so much is that they would end up far fuller than the rest.
func Proven(round []Tally) []Target {
	planned, taken := 0, 0
	for _, t := range round {
		planned, taken = planned+t.Planned, taken+t.Taken
	}
	if len(round) < MaxTargets || taken == planned || 3*taken < 2*planned {
		return nil
	}
	best := slices.SortedStableFunc(slices.Values(round), func(a, b Tally) int { return cmp.Compare(b.Taken*a.Planned, a.Taken*b.Planned) })
	var proven []Target
	for _, t := range best[:len(best)/2] {
		proven = append(proven, t.Target)
	}
	return proven
}
