package fanout

import (
	"math"
	"sort"
)

// keptBytes is how much of a topic's past a hub keeps, for subscribers that move in.
const keptBytes = 8 << 10

const unknown = math.MaxUint64

// A topic is one that a hub's subscribers want. It is guarded by the hub's lock.
type topic struct {
	name string
	subs []*subscription
	only [1]*subscription // the array of subs, until a second comes

	from  uint64 // log has every message after this one; unknown until the router has answered
	log   []*message
	bytes int

	asked      uint64 // the earliest that the router has been asked for
	unanswered int
}

func (h *Hub) topic(name string) *topic {
	t := h.topics[name]
	if t == nil {
		t = &topic{name: name, from: unknown, asked: unknown}
		t.subs, h.topics[name] = t.only[:0], t
	}
	return t
}

// tidy drops a topic that nobody wants. It waits for the router's answers, so
// that a later want of the same topic cannot be taken in by one of them.
func (h *Hub) tidy(t *topic) {
	if len(t.subs) == 0 && t.unanswered == 0 {
		delete(h.topics, t.name)
		h.request(kindDrop, Message{Topic: t.name})
	}
}

func (t *topic) forget() {
	*t = topic{name: t.name, subs: t.subs, only: t.only, from: unknown, asked: unknown}
}

func (t *topic) deliver(m *message, missed bool) {
	if t.from == unknown {
		return // it is from before a drop, and will be in the answer
	}
	t.log, t.bytes = append(t.log, m), t.bytes+len(m.data)+messageOverhead
	keep := keptBytes
	for _, sub := range t.subs {
		if sub.owner.live && !missed {
			sub.offer(m)
		} else if sub.owner.live && sub.wants(m.seq) {
			sub.owner.live = sub.owner.pushMissed(m)
		}
		if sub.owner.live {
			continue
		}
		keep = MaxBacklog // or it might never find all its topics ready at once
		if !missed && sub.wants(m.seq) && sub.owner.losesGround(len(m.data)) {
			sub.owner.fail(tooSlow)
		}
	}
	for t.bytes > keep {
		t.from, t.bytes = t.log[0].seq, t.bytes-len(t.log[0].data)-messageOverhead
		t.asked, t.log[0], t.log = t.from, nil, t.log[1:]
	}
}

func (t *topic) answered(from uint64, log []*message) {
	if t.unanswered--; from < t.from {
		t.from, t.log, t.bytes = from, log, 0
		for _, m := range log {
			t.bytes += len(m.data) + messageOverhead
		}
	}
	for _, sub := range t.subs {
		sub.owner.catchUp()
	}
}

func (t *topic) after(seq uint64) []*message {
	return t.log[sort.Search(len(t.log), func(i int) bool { return t.log[i].seq > seq }):]
}

func (t *topic) list(sub *subscription) {
	if sub.index, t.subs = len(t.subs), append(t.subs, sub); sub.index == 1 {
		t.only[0] = nil // or that subscriber would never be collected
	}
}

func (t *topic) unlist(sub *subscription) {
	last := len(t.subs) - 1
	t.subs[sub.index] = t.subs[last]
	t.subs[sub.index].index = sub.index
	t.subs[last] = nil
	t.subs = t.subs[:last]
}
