package fanout

import (
	"slices"
	"strings"
	"sync/atomic"
)

// A Position says that a subscriber is owed the messages of Topic after After, in the log that Mark names.
// Keep all of it: without the mark, nobody would notice that the log has come back empty or older.
type Position struct {
	Topic string
	After uint64
	Mark  Mark `json:",omitzero"`
}

// A Subscriber is one connection's topics, and the messages that it is owed.
// Take and Slow may be called from any goroutine, and the other methods from one at a time.
type Subscriber struct {
	hub       *Hub
	write     func()
	scheduled atomic.Bool // it is waiting for a writer
	queue

	// Guarded by hub.mu.
	subs    []*subscription // sorted by topic
	live    bool            // messages are queued as they arrive
	full    bool            // it waits for room in its queue
	offered uint64          // nothing up to this message remains to be queued

	// Most subscribers have no more topics than this. Each object of its own would be a miss for a delivery, and work for the collector.
	room struct {
		subs [2]*subscription
		each [2]subscription
	}
}

// A subscription wants the messages of its topic in (after, until].
type subscription struct {
	owner        *Subscriber
	topic        *topic
	after, until uint64
	mark         *Mark // that it came with, unless the hub's own said as much; others may share it
	index        int   // in topic.subs
}

func (sub *subscription) need() uint64          { return max(sub.after, sub.owner.offered) }
func (sub *subscription) wants(seq uint64) bool { return sub.need() < seq && seq <= sub.until }
func (sub *subscription) ended() bool           { return sub.until != unknown }

func (sub *subscription) offer(m *message) {
	if sub.wants(m.seq) && sub.owner.push(m) {
		sub.owner.wake()
	}
}

// NewSubscriber returns a subscriber that carries on from positions that Leave
// returned on any hub, or with none, a new one. It never waits.
//
// The hub calls write when there is news for Take, Crowded, Slow or Owed. It does so for
// one subscriber after another on a few goroutines, so write must not wait. If
// write leaves messages untaken, it is not called for them again.
func (h *Hub) NewSubscriber(positions []Position, write func()) *Subscriber {
	s := &Subscriber{hub: h, write: write}
	s.subs = slices.Grow(s.room.subs[:0], len(positions))
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, p := range positions {
		if s.insert(p); i == 0 || p.After < s.offered {
			s.offered = p.After
		}
	}
	s.catchUp()
	return s
}

// Add subscribes to topic, from the hub's next message on; see [Hub.Sync]. If
// the subscriber has that topic already, nothing changes.
func (s *Subscriber) Add(topic string) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.pause(); len(s.subs) == 0 { // what it had reached may be of a log that has gone
		s.stopWaiting()
		s.offered = s.hub.latest
	}
	s.insert(Position{Topic: topic, After: s.hub.latest})
	s.catchUp()
}

// End stops topic at the hub's latest message, unless it has been stopped
// already, and returns that one's number. Once that is not Owed, Remove the topic.
func (s *Subscriber) End(topic string) (last uint64) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	i, found := s.find(topic)
	if !found {
		return 0
	}
	if !s.subs[i].ended() {
		s.subs[i].until = max(s.hub.head, s.offered)
	}
	return s.subs[i].until
}

// Remove forgets topic. Its messages that are queued stay there: see End and Owed.
func (s *Subscriber) Remove(topic string) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if i, found := s.find(topic); found {
		s.unlist(s.subs[i])
		s.subs = slices.Delete(s.subs, i, i+1)
		s.catchUp()
	}
}

// Len returns how many topics the subscriber has.
func (s *Subscriber) Len() int { return len(s.subs) }

// Topics returns what the subscriber subscribes to.
func (s *Subscriber) Topics() []string {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	topics := make([]string, len(s.subs))
	for i, sub := range s.subs {
		topics[i] = sub.topic.name
	}
	return topics
}

// Owed reports whether any message up to seq may be waiting to be taken. A Slow subscriber is owed for ever.
func (s *Subscriber) Owed(seq uint64) bool {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return s.cursor() < seq || s.Slow()
}

// Expiring reports whether the log has discarded a message that is waiting to be taken, or soon will.
// No other hub could then find it, so Take everything before Leave, and send it with the connection.
func (s *Subscriber) Expiring() bool {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	seq, ok := s.oldest()
	return ok && seq <= s.hub.expiring
}

// Leave ends the subscriber, and returns the positions from which another carries
// on with the first message that was not taken. If it is Slow, so will that one be.
func (s *Subscriber) Leave() []Position {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	cursor, slow := s.cursor(), s.Slow()
	positions := make([]Position, 0, len(s.subs))
	for _, sub := range s.subs {
		p := Position{sub.topic.name, max(sub.after, cursor), s.hub.mark}
		if slow {
			p.Mark = lostMark
		} else if sub.mark != nil && !s.hub.covers(*sub.mark) {
			p.Mark = *sub.mark
		}
		if slow || cursor < sub.until { // otherwise it has ended, and would resume after a gap
			positions = append(positions, p)
		}
		s.unlist(sub)
	}
	s.stopWaiting()
	s.subs = nil
	s.clear()
	return positions
}

// cursor returns the message up to which nothing is owed.
func (s *Subscriber) cursor() uint64 {
	cursor := s.offered
	if s.live {
		cursor = max(cursor, s.hub.head)
	}
	if seq, ok := s.oldest(); ok {
		cursor = min(cursor, seq-1)
	}
	return cursor
}

func (s *Subscriber) insert(p Position) {
	if i, found := s.find(p.Topic); !found {
		sub := s.unused()
		*sub = subscription{owner: s, topic: s.hub.topic(p.Topic), after: p.After, until: unknown}
		if p.Mark == lostMark {
			s.fail(logLost)
		} else if p.Mark != (Mark{}) && !s.hub.covers(p.Mark) {
			sub.mark = s.hub.share(p.Mark)
		}
		sub.topic.list(sub)
		s.subs = slices.Insert(s.subs, i, sub)
	}
}

func (s *Subscriber) unused() *subscription {
	for i := range s.room.each {
		if sub := &s.room.each[i]; sub.topic == nil {
			return sub
		}
	}
	return new(subscription)
}

func (s *Subscriber) unlist(sub *subscription) {
	sub.topic.unlist(sub)
	s.hub.tidy(sub.topic)
	sub.topic = nil
}

func (s *Subscriber) find(topic string) (int, bool) {
	return slices.BinarySearchFunc(s.subs, topic, func(sub *subscription, topic string) int {
		return strings.Compare(sub.topic.name, topic)
	})
}
