package fanout

import (
	"cmp"
	"slices"
)

// pause stops messages coming as they arrive, until catchUp has found what lies between.
func (s *Subscriber) pause() {
	if s.live {
		s.live, s.offered = false, max(s.offered, s.hub.head)
	}
}

// catchUp makes a paused subscriber live, once the hub has all that it missed.
// If not, it asks the router, and failing that the archive, and is called again with the answer.
func (s *Subscriber) catchUp() {
	h := s.hub
	if s.live || s.full || h.behind.has(s) || h.doubted.has(s) || s.Slow() {
		return
	}
	var waiting, tooOld bool
	for _, sub := range s.subs {
		t, need := sub.topic, sub.need()
		if t.from <= need {
			continue
		}
		if need < t.asked {
			t.asked, t.unanswered = need, t.unanswered+1
			h.request(kindWant, Message{Seq: need, Topic: t.name})
		}
		waiting, tooOld = waiting || t.unanswered > 0, true
	}
	_, doubted := s.doubt()
	switch {
	case doubted:
		h.doubted.add(s, h.prove)
	case waiting:
	case tooOld:
		h.behind.add(s, h.read)
	default:
		s.goLive()
	}
}

// goLive queues what was missed in the order of the log, whichever topics it is on.
func (s *Subscriber) goLive() {
	var missed []*message
	for _, sub := range s.subs {
		for _, m := range sub.topic.after(sub.need()) {
			if sub.wants(m.seq) {
				missed = append(missed, m)
			}
		}
	}
	slices.SortFunc(missed, func(a, b *message) int { return cmp.Compare(a.seq, b.seq) })
	for _, m := range missed {
		if !s.pushMissed(m) {
			return
		}
	}
	s.stopPacing()
	s.live = true
	if len(missed) > 0 || slices.ContainsFunc(s.subs, (*subscription).ended) {
		s.wake()
	}
}

// fail gives the subscriber nothing more, and has it told.
func (s *Subscriber) fail(why failure) {
	s.stop(why)
	s.stopWaiting()
	s.wake()
}

func (s *Subscriber) stopWaiting() {
	s.full = false
	s.hub.behind.remove(s)
	s.hub.doubted.remove(s)
}
