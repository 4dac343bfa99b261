package chaos

import (
	"slices"
	"time"
)

// doubtedItsClock reports whether a gate was seen to have voided its right to reset, and had cause to.
// That lasts up to a second, so it may fall between two samples.
func (e evidence) doubtedItsClock(name string, when time.Duration) bool {
	samples := e.around(when)
	if len(samples) < 2 {
		return false
	}
	before, after := samples[0].duties[name], samples[1].duties[name]
	return before.Asked > 0 && after.Leapt >= before.Asked && (e.takesItsWord(when) && e.isTroubled(when) ||
		slices.ContainsFunc(e.leaps[name], func(leap time.Duration) bool { return leap <= when+inTransit && leap >= when-rechecking }))
}

const (
	rechecking = 1500 * time.Millisecond // an agent reads the store each second
	inTransit  = 50 * time.Millisecond   // from the router, where the trail sees a packet, to the gate
)

// findLeaps returns when each gateway got a packet that it may take for a leap of its clock:
// the first from a node since it booted or in a time of faults, one that waited in a fault's queue, or the next after that.
func (e evidence) findLeaps() map[string][]time.Duration {
	paths := map[[2][4]byte][]time.Duration{}
	for _, hops := range e.hops {
		for _, h := range hops {
			if path := [2][4]byte{h.From, h.To}; h.From != [4]byte{} {
				paths[path] = append(paths[path], h.Time)
			}
		}
	}
	leaps := map[string][]time.Duration{}
	for path, times := range paths {
		slices.Sort(times)
		sender, receiver := e.nodeAt(path[0]).Name, e.nodeAt(path[1]).Name
		firstFrom := func(from, to time.Duration) {
			i, _ := slices.BinarySearch(times, from)
			j, _ := slices.BinarySearch(times, to)
			leaps[receiver] = append(leaps[receiver], times[i:min(j+1, len(times))]...)
		}
		if e.isTroubled(times[0]) { // the gate has had no boot to explain it
			firstFrom(0, 0)
		}
		for _, boot := range e.boots(receiver) {
			firstFrom(boot[0], boot[1])
		}
		for _, o := range e.outages {
			if o.cause == "queue" && o.node == sender {
				firstFrom(o.from, o.to)
			}
		}
	}
	return leaps
}

// boots returns the times between which a gateway got each new gate, and began to take packets.
func (l log) boots(name string) (spans [][2]time.Duration) {
	for i := 1; i < len(l.samples); i++ {
		if before, after := l.samples[i-1], l.samples[i]; after.duties[name].Incarnation != before.duties[name].Incarnation {
			spans = append(spans, [2]time.Duration{before.time, after.time + settling})
		}
	}
	return spans
}
