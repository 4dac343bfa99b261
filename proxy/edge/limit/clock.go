package limit

import (
	"context"
	"sync/atomic"
	"time"
)

// Tick is the step of a Clock.
const Tick = 100 * time.Millisecond

// A Clock costs one load to read, so it can be read for each message. It stands still
// unless it is run, and while the process is paused, in which no client could be heard.
type Clock struct{ ticks atomic.Uint32 }

// Run calls each after every tick, until ctx ends.
func (c *Clock) Run(ctx context.Context, each func(now uint32)) {
	ticker := time.NewTicker(Tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			each(c.ticks.Add(1))
		}
	}
}

// A Stamp is when something last happened, by a Clock.
type Stamp struct{ at atomic.Uint32 }

// Renew sets it to now.
func (s *Stamp) Renew(c *Clock) {
	if now := c.ticks.Load(); s.at.Load() != now {
		s.at.Store(now)
	}
}

// SetAge sets it to so long ago.
func (s *Stamp) SetAge(c *Clock, age time.Duration) { s.at.Store(c.ticks.Load() - uint32(age/Tick)) }

// Cap makes it no older than age.
func (s *Stamp) Cap(c *Clock, age time.Duration) {
	at := s.at.Load()
	if now := c.ticks.Load(); time.Duration(now-at)*Tick > age {
		s.at.CompareAndSwap(at, now-uint32(age/Tick)) // or it has just been renewed
	}
}

// Age is how long ago it was, to within a tick.
func (s *Stamp) Age(c *Clock) time.Duration {
	at := s.at.Load() // first, or it could be after now
	return time.Duration(c.ticks.Load()-at) * Tick
}
