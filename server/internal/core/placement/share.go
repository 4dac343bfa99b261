package placement

import (
	"bytes"
	"crypto/sha256"
	"net/netip"
	"slices"
)

// MaxTargets is how many gateways share one round of a drain or a move.
const MaxTargets = 16

// wider is how many times more a drain takes among many others, which may not all know of one another.
const wider = 3

// Share gives each of several sources its targets, with no leader: all that know the same gateways reach the same plan.
// It returns self's, each with the number of sources that have it.
//
// The targets stand in a ring, and the sources take runs of it that are evenly spaced.
// So every target is used about as much, and a source more or less shifts each run only a little.
func Share(self netip.Addr, sources, targets []netip.Addr) (sharers map[netip.Addr]int) {
	sources, targets = scattered(sources), scattered(targets)
	run, offset := min(len(targets), MaxTargets*min(len(sources), wider)), 0
	if run*len(sources) < len(targets) { // or every drain that is alone would have the same targets
		offset = slices.Index(scattered(append(targets, sources[0])), sources[0])
	}
	at := func(source, step int) int { return (offset + source*len(targets)/len(sources) + step) % len(targets) }
	users := make([]int, len(targets))
	for source := range sources {
		for step := range run {
			users[at(source, step)]++
		}
	}
	sharers = map[netip.Addr]int{}
	for step := range run {
		i := at(slices.Index(sources, self), step)
		sharers[targets[i]] = users[i]
	}
	return sharers
}

// scattered parts neighbours, which tend to be alike in load, and to fail together.
func scattered(addrs []netip.Addr) []netip.Addr {
	keys := make(map[netip.Addr][]byte, len(addrs))
	for _, a := range addrs {
		key := sha256.Sum256(a.AsSlice())
		keys[a] = key[:]
	}
	return slices.Clip(slices.SortedFunc(slices.Values(addrs), func(a, b netip.Addr) int { return bytes.Compare(keys[a], keys[b]) }))
}
