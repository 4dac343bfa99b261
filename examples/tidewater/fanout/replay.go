package fanout

import (
	"context"
	"math"
)

// replayPage is how many messages a replay looks at before it lets go of the
// hub's lock.
const replayPage = 1024

// NewSubscriber returns a subscriber with no topics. It calls wake, which must
// not block or call back, when it has news for Take, Slow or Owed.
func (h *Hub) NewSubscriber(wake func()) *Subscriber {
	return &Subscriber{hub: h, wake: wake}
}

// Join makes a new subscriber carry on from positions that Leave returned, on
// any hub. It never waits for the backbone.
//
// If this hub is behind that one, the subscriptions ignore what they have had.
// If it is ahead, its history has what they missed. Only a subscriber that is
// far behind needs a goroutine to catch up, and perhaps the archive.
func (s *Subscriber) Join(positions []Position) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	s.replayed = math.MaxUint64
	for _, p := range positions {
		s.insert(p)
		s.replayed = min(s.replayed, p.After)
	}
	if s.replayHistory(); s.replayed >= s.hub.history.head {
		s.goLive()
		return
	}
	var ctx context.Context
	ctx, s.stopReplay = context.WithCancel(context.Background())
	go s.catchUp(ctx)
}

func (s *Subscriber) catchUp(ctx context.Context) {
	var fetched []*message
	for !s.Slow() {
		after, needArchive, done := s.step(ctx, fetched)
		s.wake()
		if fetched = nil; done {
			return
		}
		if needArchive {
			fetched = s.fetch(ctx, after)
		}
	}
}

// step replays what was fetched and a page of history, and says what is next.
func (s *Subscriber) step(ctx context.Context, fetched []*message) (after uint64, needArchive, done bool) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if ctx.Err() != nil {
		return 0, false, true
	}
	s.replay(fetched)
	inHistory := s.replayHistory()
	if s.replayed < s.hub.history.head {
		return s.replayed, !inHistory, false
	}
	s.stopReplay()
	s.stopReplay = nil
	s.goLive()
	return 0, false, true
}

// fetch reads from the archive, and fails the subscriber if that has lost the
// next message too.
func (s *Subscriber) fetch(ctx context.Context, after uint64) []*message {
	select {
	case s.hub.turns <- struct{}{}:
		defer func() { <-s.hub.turns }()
	case <-ctx.Done():
		return nil
	}
	page, err := s.hub.archive.Fetch(ctx, after)
	if ctx.Err() != nil {
		return nil
	}
	if err != nil || page[0].Seq != after+1 {
		s.fail()
		return nil
	}
	messages := make([]*message, len(page))
	for i, m := range page {
		messages[i] = newMessage(m)
	}
	return messages
}

func (s *Subscriber) replayHistory() (ok bool) {
	missed, ok := s.hub.history.after(s.replayed)
	s.replay(missed[:min(len(missed), replayPage)])
	return ok
}

// replay stops at the hub's head, because the archive may be ahead of it, and
// the hub is about to deliver the rest.
func (s *Subscriber) replay(messages []*message) {
	for _, m := range messages {
		if m.seq > s.hub.history.head {
			return
		}
		if i, found := s.find(m.topic); found {
			s.subs[i].offer(m)
		}
		s.replayed = m.seq
	}
}

func (s *Subscriber) goLive() {
	for _, sub := range s.subs {
		s.hub.list(sub)
	}
}
