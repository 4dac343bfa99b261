// Package awake has time limits that do not count a pause of this process. An ordinary timer
// fires as the process wakes, before it has read the answer that has been waiting for it.
package awake

import (
	"context"
	"encoding/json"
	"sync"
	"time"
)

const (
	// lookInterval is how often the process notes that it is running.
	lookInterval = 250 * time.Millisecond
	// minPause is the longest gap between two looks that counts as running.
	minPause = time.Second
	// maxBackoff is the most that a limit allows for TCP after a pause. If the host was
	// frozen too, a peer may wait as long again before it repeats what was dropped.
	maxBackoff = time.Minute
)

var clock struct {
	sync.Mutex
	looked time.Time
	paused time.Duration
}

// look returns the time, and the sum of all pauses until then. Whoever looks first after a pause adds it.
func look() (now time.Time, paused time.Duration) {
	clock.Lock()
	defer clock.Unlock()
	now = time.Now()
	if clock.looked.IsZero() {
		time.AfterFunc(lookInterval, keepLooking)
	} else if gap := now.Sub(clock.looked); gap > minPause {
		clock.paused += gap
	}
	clock.looked = now
	return now, clock.paused
}

func keepLooking() {
	look()
	time.AfterFunc(lookInterval, keepLooking)
}

// A Limit is a deadline that each pause puts off. Zero is never.
type Limit struct {
	at     time.Time
	paused time.Duration // before it was set
}

// After returns the limit that is d from now.
func After(d time.Duration) Limit {
	now, paused := look()
	return Limit{now.Add(d), paused}
}

// IsZero reports whether l has not been set.
func (l Limit) IsZero() bool { return l.at.IsZero() }

// Passed reports whether the time is up.
func (l Limit) Passed() bool { return !l.IsZero() && !time.Now().Before(l.at) && l.Left() <= 0 }

// Left is negative once the time is up.
func (l Limit) Left() time.Duration {
	now, paused := look()
	paused -= l.paused
	return l.at.Add(paused + min(paused, maxBackoff)).Sub(now)
}

// MarshalJSON gives the time that is left, since hosts' clocks differ.
func (l Limit) MarshalJSON() ([]byte, error) { return json.Marshal(l.Left()) }

// UnmarshalJSON takes what MarshalJSON made.
func (l *Limit) UnmarshalJSON(text []byte) error {
	var left time.Duration
	err := json.Unmarshal(text, &left)
	*l = After(left)
	return err
}

// WithTimeout returns a context that is cancelled at a Limit, with the cause [context.DeadlineExceeded].
func WithTimeout(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	t := AfterFunc(d, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		t.Stop()
		cancel(nil)
	}
}
