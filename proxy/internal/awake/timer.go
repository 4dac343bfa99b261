package awake

import (
	"sync"
	"time"
)

// A Timer calls a function at a Limit, at most once.
type Timer struct {
	f func()

	mu             sync.Mutex
	limit          Limit
	timer          *time.Timer
	stopped, fired bool
}

// NewTimer returns a timer that waits for Reset.
func NewTimer(f func()) *Timer { return &Timer{f: f} }

// AfterFunc calls f in its own goroutine, at the limit that is d from now.
func AfterFunc(d time.Duration, f func()) *Timer {
	t := NewTimer(f)
	t.Reset(d)
	return t
}

// Reset puts the limit at d from now, unless t has fired or been stopped.
func (t *Timer) Reset(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped || t.fired {
		return
	}
	if t.limit = After(d); t.timer == nil {
		t.timer = time.AfterFunc(d, t.ring)
	} else {
		t.timer.Reset(d)
	}
}

// Stop is for good. It returns false if t has fired.
func (t *Timer) Stop() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped = true; t.timer != nil {
		t.timer.Stop()
	}
	return !t.fired
}

func (t *Timer) ring() {
	if t.due() {
		t.f()
	}
}

func (t *Timer) due() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped || t.fired {
		return false
	}
	if left := t.limit.Left(); left > 0 {
		t.timer.Reset(left)
		return false
	}
	t.fired = true
	return true
}
