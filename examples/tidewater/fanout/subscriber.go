package fanout

import (
	"context"
	"math"
	"slices"
	"strings"
)

// A Position says that a subscriber is owed the messages of Topic after After.
type Position struct {
	Topic string
	After uint64
}

// A Subscriber is one connection's topics, and the messages that it is owed.
// Take may be called from any goroutine, and the other methods from one.
type Subscriber struct {
	hub  *Hub
	wake func()
	queue

	// Guarded by hub.mu.
	subs []*subscription // sorted by topic
	// A subscriber is either live, and listed in hub.topics, or replaying.
	stopReplay context.CancelFunc // nil when live
	replayed   uint64             // the last message that the replay has seen
}

// A subscription wants the messages of its topic in (after, until].
type subscription struct {
	owner        *Subscriber
	topic        string
	after, until uint64
	index        int // in hub.topics[topic]
}

func (sub *subscription) offer(m *message) {
	if sub.after < m.seq && m.seq <= sub.until && sub.owner.push(m) {
		sub.owner.wake()
	}
}

// Add subscribes to topic, from the hub's next message on. If the subscriber
// has that topic already, nothing changes.
func (s *Subscriber) Add(topic string) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if sub := s.insert(Position{topic, s.hub.history.head}); sub != nil && s.live() {
		s.hub.list(sub)
	}
}

// End stops topic at the hub's latest message, and returns that one's number.
// The topic is part of the subscriber's positions until Remove.
func (s *Subscriber) End(topic string) (last uint64) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	i, found := s.find(topic)
	if !found {
		return 0
	}
	s.subs[i].until = s.hub.history.head
	return s.subs[i].until
}

// Remove forgets topic. Its messages should have been taken: see End and Owed.
func (s *Subscriber) Remove(topic string) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if i, found := s.find(topic); found {
		if s.live() {
			s.hub.unlist(s.subs[i])
		}
		s.subs = slices.Delete(s.subs, i, i+1)
	}
}

// Len returns how many topics the subscriber has.
func (s *Subscriber) Len() int { return len(s.subs) }

// Topics returns what the subscriber subscribes to.
func (s *Subscriber) Topics() []string {
	topics := make([]string, len(s.subs))
	for i, sub := range s.subs {
		topics[i] = sub.topic
	}
	return topics
}

// Owed reports whether any message up to seq may be waiting to be taken.
func (s *Subscriber) Owed(seq uint64) bool {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	return s.cursor() < seq
}

// Leave ends the subscriber, and returns the positions from which Join carries
// on with the first message that was not taken. They mean nothing if it is Slow.
func (s *Subscriber) Leave() []Position {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	cursor := s.cursor()
	positions := make([]Position, len(s.subs))
	for i, sub := range s.subs {
		positions[i] = Position{sub.topic, max(sub.after, cursor)}
		if s.live() {
			s.hub.unlist(sub)
		}
	}
	if !s.live() {
		s.stopReplay()
	}
	s.subs = nil
	s.clear()
	return positions
}

// cursor returns the message up to which nothing is owed.
func (s *Subscriber) cursor() uint64 {
	if seq, ok := s.oldest(); ok {
		return seq - 1
	}
	if s.live() {
		return s.hub.history.head
	}
	return s.replayed
}

func (s *Subscriber) live() bool { return s.stopReplay == nil }

func (s *Subscriber) fail() {
	s.markSlow()
	s.wake()
}

func (s *Subscriber) insert(p Position) *subscription {
	i, found := s.find(p.Topic)
	if found {
		return nil
	}
	sub := &subscription{owner: s, topic: p.Topic, after: p.After, until: math.MaxUint64}
	s.subs = slices.Insert(s.subs, i, sub)
	return sub
}

func (s *Subscriber) find(topic string) (int, bool) {
	return slices.BinarySearchFunc(s.subs, topic, func(sub *subscription, topic string) int {
		return strings.Compare(sub.topic, topic)
	})
}
