package handoff

import "slices"

// A commit gives up its buckets' ended connections, whose TIME_WAITs must then go. Should a bucket return,
// one would answer for its tuple's next connection. So the source keeps its buckets busy until they have.
//
// To destroy one takes the agent about 20 µs, and other handoffs' clients would stay frozen meanwhile. So they go a few at each tick.

const (
	// So many go at a tick while a handoff is undecided, and otherwise.
	fewTimeWaits, manyTimeWaits = 64, 512
	// maxTimeWaits is how many may be waiting. They take about 6 s, in which a drain sees nothing move.
	maxTimeWaits = 1 << 18
)

func (s *source) giveUpTimeWaits() {
	for _, l := range s.loans {
		s.timeWaits = append(s.timeWaits, l.timeWaits...)
	}
	for _, b := range s.parts {
		for _, e := range b.entries {
			if e.state == ended && !e.pinned() {
				s.timeWaits = append(s.timeWaits, e.flow)
			}
		}
	}
	switch {
	case len(s.timeWaits) == 0:
	case slices.ContainsFunc(s.parts, func(b *bucket) bool { return b.awaiting }):
		s.endTimeWaits(len(s.timeWaits)) // latecomers are taken only once the handoff is over, and their time is running
	case s.waitingTimeWaits() > maxTimeWaits:
		s.endTimeWaits(len(s.timeWaits))
	case !s.mayKeepFrozen():
		s.endTimeWaits(manyTimeWaits)
	}
}

func (n *Node) waitingTimeWaits() (count int) {
	for _, s := range n.sources {
		count += len(s.timeWaits)
	}
	return count
}

func (n *Node) tendTimeWaits() {
	var waiting []*source
	for _, s := range n.sources {
		if len(s.timeWaits) > 0 {
			waiting = append(waiting, s)
		}
	}
	if len(waiting) == 0 {
		return
	}
	most := manyTimeWaits
	if n.mayKeepFrozen() && len(n.inheriting) == 0 { // the new clients of those may be waiting for one of these
		most = fewTimeWaits + len(waiting)/2 // or a long drain would run out of slots
	}
	for _, s := range waiting {
		most -= s.endTimeWaits(most)
		s.finishIfDone()
	}
}

func (n *Node) mayKeepFrozen() bool {
	return slices.ContainsFunc(n.sources, func(s *source) bool { return s.state < committed }) ||
		slices.ContainsFunc(n.targets, func(t *target) bool { return t.state < active }) || n.transferring()
}

// endTimeWaits destroys up to so many, and returns how many.
func (s *source) endTimeWaits(most int) (count int) {
	if count = min(most, len(s.timeWaits)); count > 0 {
		s.do(Destroy{s.timeWaits[:count:count]})
		s.timeWaits = s.timeWaits[count:]
	}
	return count
}
