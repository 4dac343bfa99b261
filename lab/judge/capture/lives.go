package capture

import (
	"cmp"
	"slices"
)

// Lives puts a flow's segments in order, and splits them where its 4-tuple is
// reused: at the answer to a new SYN. unheard may be nil.
func (t Trace) Lives(flow Flow, unheard Unheard) [][]Segment {
	segments := t.Flows[flow]
	slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Time, b.Time) })
	var all [][]Segment
	start := 0
	for i, s := range segments {
		first := segments[start]
		if i > start && (s.Refusal() || s.Flags&SYN != 0 && (first.Flags&SYN == 0 || first.Ack != s.Ack)) {
			all, start = append(all, segments[start:i]), i
		}
	}
	all = append(all, segments[start:])
	for i := range all {
		all[i] = withoutSpareAnswers(all[i])
	}
	for i := 0; unheard != nil && i < len(all); i++ {
		if all[i] = t.withoutLosers(all[i], unheard); i > 0 {
			all[i-1], all[i] = t.returnLeftovers(all[i-1], all[i], unheard)
		}
	}
	return all
}

// returnLeftovers gives an earlier connection the segments that bear its numbers, if its gateway was
// unheard when the tuple was reused. That gateway cannot know yet, and its socket answers what it is sent.
func (t Trace) returnLeftovers(earlier, later []Segment, unheard Unheard) (_, _ []Segment) {
	last := earlier[len(earlier)-1]
	if !unheard(t.Gateways[last.Gateway], last.Time, later[0].Time) {
		return earlier, later
	}
	earlier, rest := slices.Clip(earlier), later[:1:1]
	for _, s := range later[1:] {
		if s.Gateway == last.Gateway && s.Flags&ACK != 0 && s.Ack == last.Ack {
			earlier = append(earlier, s)
		} else {
			rest = append(rest, s)
		}
	}
	return earlier, rest
}

// withoutLosers leaves out the answers to a SYN that lost to another gateway's, if
// either gateway was unheard between the two. The winner is the handshake that was completed.
func (t Trace) withoutLosers(life []Segment, unheard Unheard) []Segment {
	firstAnswer := func(seq uint32) int {
		return slices.IndexFunc(life, func(s Segment) bool { return s.Flags&SYN != 0 && s.Seq == seq })
	}
	won := 0
	if i := slices.IndexFunc(life, func(s Segment) bool { return s.Flags&(SYN|RST) == 0 }); i >= 0 {
		won = firstAnswer(life[i].Seq - 1)
	}
	if won < 0 {
		return life
	}
	return slices.DeleteFunc(slices.Clone(life), func(s Segment) bool {
		if s.Flags&SYN == 0 || s.Seq == life[won].Seq {
			return false
		}
		winner, loser := life[won], life[firstAnswer(s.Seq)]
		from, to := min(winner.Time, loser.Time), max(winner.Time, loser.Time)
		return unheard(t.Gateways[winner.Gateway], from, to) || unheard(t.Gateways[loser.Gateway], from, to)
	})
}
