package backbone

import (
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// keptSteps bounds what a clock remembers. Drift counts as small steps.
const keptSteps = 64

// A reading is what the log's clock said, at some time between sent and answered.
type reading struct{ said, sent, answered time.Time }

// at returns the least and the most that the clock said at t, if it made no step in between.
func (r reading) at(t time.Time) (early, late time.Time) {
	return r.said.Add(t.Sub(r.answered)), r.said.Add(t.Sub(r.sent))
}

func (r reading) trip() time.Duration { return r.answered.Sub(r.sent) }

// A clock is what a client has seen of the log's. That may be set, or become another member's, at any time.
type clock struct {
	mu    sync.Mutex
	log   uint64
	best  reading // the quickest since the last step
	steps []step
}

type step struct {
	before reading
	last   uint64 // no later message was stamped before the step
}

// read notes the answer to a question that was sent then.
func (c *clock) read(info *jetstream.StreamInfo, sent time.Time) {
	r := reading{info.TimeStamp, sent, time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	early, late := r.at(sent)
	switch wasEarly, wasLate := c.best.at(sent); {
	case c.log != identity(info):
		c.log, c.best, c.steps = identity(info), r, nil
	case early.After(wasLate) || late.Before(wasEarly):
		c.steps = append(c.steps[max(0, len(c.steps)+1-keptSteps):], step{c.best, info.State.LastSeq})
		c.best = r
	case r.trip() < c.best.trip():
		c.best = r
	}
}

// at is r.at, widened to every setting of the clock that may have stamped a message after the given one.
func (c *clock) at(t time.Time, r reading, after uint64) (early, late time.Time) {
	early, late = r.at(t)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.steps {
		if s.last <= after {
			continue
		}
		wasEarly, wasLate := s.before.at(t)
		if wasEarly.Before(early) {
			early = wasEarly
		}
		if wasLate.After(late) {
			late = wasLate
		}
	}
	return early, late
}
