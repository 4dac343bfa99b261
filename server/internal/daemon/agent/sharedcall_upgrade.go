package agent

import (
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// A call costs several times what a message does, so the small messages for one
// peer share a call. Each leaves at once. The call soon ends all the same, because
// only its answer, or the lack of one, says whether the peer is still there.

const (
	// A call ends when it has had no message for shareWhile, or has lasted for shareFor, or has had maxShared.
	shareWhile, shareFor = 25 * time.Millisecond, 200 * time.Millisecond
	maxShared            = 64
)

// A lane keeps snapshots out of the way of the messages that end a freeze.
type lane struct {
	to        netip.Addr
	snapshots bool
}

func laneOf(m handoff.Message) lane {
	_, snapshots := m.Body.(handoff.Prepare)
	return lane{m.To.Addr, snapshots}
}

type sharedCall struct {
	lane
	messages chan handoff.Message // closed when it takes no more

	// Under the lock of sharedCalls.
	all    []handoff.Message
	endBy  time.Duration
	ending *time.Timer
}

// sharedCalls are those that still take messages. It is safe for concurrent use.
type sharedCalls struct {
	mu   sync.Mutex
	open map[lane]*sharedCall
}

// add puts m in a call. If that is new, the caller must make it.
func (s *sharedCalls) add(m handoff.Message) (c *sharedCall, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c = s.open[laneOf(m)]; c == nil || len(c.all) == maxShared {
		c, isNew = s.beginLocked(laneOf(m)), true
	}
	c.all = append(c.all, m)
	c.messages <- m
	c.ending.Reset(min(shareWhile, c.endBy-now()))
	return c, isNew
}

func (s *sharedCalls) beginLocked(l lane) *sharedCall {
	if full := s.open[l]; full != nil {
		close(full.messages)
	}
	if s.open == nil {
		s.open = map[lane]*sharedCall{}
	}
	c := &sharedCall{lane: l, messages: make(chan handoff.Message, maxShared), endBy: now() + shareFor}
	s.open[l], c.ending = c, time.AfterFunc(shareWhile, func() { s.end(c) })
	return c
}

// soFar returns the messages that c has been given.
func (s *sharedCalls) soFar(c *sharedCall) []handoff.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	return c.all
}

// end makes c take no more messages. It may be repeated.
func (s *sharedCalls) end(c *sharedCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[c.lane] == c {
		delete(s.open, c.lane)
		close(c.messages)
	}
}
