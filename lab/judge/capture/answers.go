package capture

import (
	"slices"
	"time"
)

// repeatAfter is less than a client waits before it repeats its SYN, and as long as a handshake stays before it moves.
const repeatAfter = 500 * time.Millisecond

// withoutSpareAnswers is for a client that repeats its SYN after its handshake has moved. The new owner answers afresh, and
// finishes whichever handshake the client takes. So the others are left out, as far as they kept to their turns: each answer
// must come well after the last, end it, and come before the connection. If one sends anything later, all are left in.
func withoutSpareAnswers(life []Segment) []Segment {
	var answers []Segment // the first with each number
	opening := 0
	for ; opening < len(life); opening++ {
		s := life[opening]
		latest := len(answers) - 1
		switch {
		case latest >= 0 && s.opens(answers[latest]):
			continue
		case s.Flags == SYN|ACK && (latest < 0 || s.Time-answers[latest].Time >= repeatAfter) && !slices.ContainsFunc(answers, s.opens):
			answers = append(answers, s)
			continue
		}
		break
	}
	if len(answers) < 2 || !inTurns(life[:opening]) {
		return life
	}
	taken := len(answers) - 1
	rest := life[opening:]
	if len(rest) > 0 {
		taken = slices.IndexFunc(answers, func(a Segment) bool { return rest[0].Seq == a.Seq+1 })
	}
	goesOn := func(s Segment) bool {
		return slices.ContainsFunc(answers, func(a Segment) bool { return a != answers[taken] && (s.opens(a) || s.Seq == a.Seq+1) })
	}
	if taken < 0 || slices.ContainsFunc(rest, goesOn) {
		return life
	}
	kept := slices.DeleteFunc(slices.Clone(life[:opening]), func(s Segment) bool { return !s.opens(answers[taken]) })
	return append(kept, rest...)
}

// inTurns reports whether no gateway speaks again once another has.
func inTurns(segments []Segment) bool {
	var done []uint16
	for i := 1; i < len(segments); i++ {
		if before := segments[i-1].Gateway; segments[i].Gateway != before {
			done = append(done, before)
		}
		if slices.Contains(done, segments[i].Gateway) {
			return false
		}
	}
	return true
}

// opens reports whether s is that answer again, or the keepalive that stands for it once it has moved.
func (s Segment) opens(answer Segment) bool {
	return s.Seq == answer.Seq && s.Length == 0 && s.Flags&^SYN == ACK
}
