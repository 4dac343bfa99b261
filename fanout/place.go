package fanout

import "slices"

// A server that learns of a subscription only after the fact, as a proxy does, can still give it its place in the log.

// Latest returns the position of the last message that the hub has heard of, with no topic; see [Hub.Sync].
func (h *Hub) Latest() Position {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Position{After: h.latest, Mark: h.mark}
}

// AddAt is Add, from a position in the past. If later messages of other topics have been taken, this one's
// first come after them. None is skipped or repeated.
func (s *Subscriber) AddAt(p Position) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if _, found := s.find(p.Topic); found {
		return
	}
	if s.pause(); p.After < s.offered || len(s.subs) == 0 { // what has been queued since will be again, in order with the new topic
		s.stopWaiting()
		cursor := s.cursor()
		for _, sub := range s.subs {
			sub.after = max(sub.after, cursor)
		}
		s.offered = p.After
		s.discard(func(m *message) bool { return m.seq > p.After })
	}
	s.insert(p)
	s.catchUp()
}

// Drop is Remove, and forgets the topic's queued messages too.
func (s *Subscriber) Drop(topic string) {
	s.Remove(topic)
	s.discard(func(m *message) bool { return m.topic == topic })
}

func (q *queue) discard(unwanted func(*message) bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, m := range q.messages {
		if unwanted(m) {
			q.shrink(len(m.data))
		}
	}
	q.messages = slices.DeleteFunc(q.messages, unwanted)
}
