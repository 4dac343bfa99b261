//go:build linux

package worker

import (
	"sync"
	"sync/atomic"
	"time"
)

// trialStep is how long the others wait for the connections on trial, before twice as many more are told.
const trialStep = 250 * time.Millisecond

// A trial limits what an application can lose by closing the connections that it is asked to move. Until it
// has handed one off, only one hears of a move. The others' Yields stay pending, and their clients are served as ever.
// The release of a Stay is exempt, since that may be a connection's only chance to move.
type trial struct {
	passed atomic.Bool
	failed atomic.Bool // a move has ended one, so the others are declined. A drain that goes on still gets to them all

	mu      sync.Mutex // taken after a socket's
	told    int        // connections, but for those that then ended by themselves
	more    int        // how many may be, beyond the first
	waiting map[*socket]struct{}
	timer   *time.Timer
}

// mayHear reports whether the application may learn of a move from c. If not, a pending Yield is looked at again later.
func (c *Conn) mayHear() bool {
	l := c.socket.listener
	if c.onTrial || l.trial.passed.Load() || l.retiring.Load() > 0 { // what a retiring worker keeps is lost anyway
		return true
	}
	if c.onTrial = l.trial.admit(c.socket); !c.onTrial && l.trial.failed.Load() {
		c.socket.decline(reasonFailedTrial)
	}
	return c.onTrial
}

func (t *trial) admit(s *socket) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.passed.Load():
		return true
	case t.told <= t.more:
		t.told++
		return true
	}
	if t.waiting == nil {
		t.waiting = map[*socket]struct{}{}
	}
	if t.waiting[s] = struct{}{}; t.timer == nil {
		t.timer = time.AfterFunc(trialStep, func() { t.widen(t.step) })
	}
	return false
}

func (t *trial) step() {
	if t.more, t.timer = 2*t.told, nil; t.failed.Load() {
		t.more *= 8 // a drain that goes on regardless has a deadline, and must find the sound ones in time
	}
}

// widen makes a change, and has those that wait try again.
func (t *trial) widen(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	go func(waiting map[*socket]struct{}) {
		for s := range waiting {
			if s.mu.Lock(); s.asked {
				s.answer()
			}
			s.mu.Unlock()
		}
	}(t.waiting)
	t.waiting = nil
}

func (t *trial) pass() {
	if !t.passed.Load() {
		t.widen(func() { t.passed.Store(true) })
	}
}

// closed is for a connection that was on trial.
func (t *trial) closed(abandoned bool) {
	t.widen(func() {
		if abandoned {
			t.failed.Store(true)
		} else {
			t.told--
		}
	})
}
