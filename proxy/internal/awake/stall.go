package awake

import (
	"sync"
	"time"
)

// stallLooks is how often a Stall looks for progress within its patience.
const stallLooks = 60

// A Stall calls a function, at most once, when something that is awaited has made no progress for a time.
type Stall struct {
	progress func() uint64 // any change counts
	f        func()

	mu       sync.Mutex
	patience time.Duration
	limit    Limit // zero while nothing is awaited
	seen     uint64
	timer    *time.Timer
	fired    bool
}

// NewStall returns one that waits for Start.
func NewStall(progress func() uint64, f func()) *Stall { return &Stall{progress: progress, f: f} }

// Start begins a wait.
func (s *Stall) Start(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.start(patience)
}

// Restart is Start, if a wait is under way.
func (s *Stall) Restart(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.limit.IsZero() {
		s.start(patience)
	}
}

func (s *Stall) start(patience time.Duration) {
	if s.timer == nil {
		s.timer = time.AfterFunc(patience/stallLooks, s.look)
	} else {
		s.timer.Reset(patience / stallLooks)
	}
	s.patience, s.limit = patience, After(patience)
}

// Stop ends the wait. It returns false if s has fired.
func (s *Stall) Stop() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.limit = (Limit{}); s.timer != nil {
		s.timer.Stop()
	}
	return !s.fired
}

func (s *Stall) look() {
	if s.due() {
		s.f()
	}
}

func (s *Stall) due() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fired || s.limit.IsZero() {
		return false
	}
	if now := s.progress(); now != s.seen {
		s.seen, s.limit = now, After(s.patience)
	}
	if s.fired = s.limit.Passed(); !s.fired {
		s.timer.Reset(s.patience / stallLooks)
	}
	return s.fired
}
