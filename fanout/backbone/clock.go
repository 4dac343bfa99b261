package backbone

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// A host that is cut off cannot ask for the log's head, but can find it afterwards by the messages' stamps.
// The log's clock need not agree with the host's, and may be set, or become another member's. So it is read before and after.

const (
	clockInterval = 10 * time.Second
	// quickTrip is a round trip that is not worth repeating.
	quickTrip = 2 * time.Millisecond
	// maxDrift is how far two readings may differ, beyond their round trips, and still be of one setting.
	maxDrift = 10 * time.Millisecond
)

// A reading is what the log's clock said, at some time within trip after sent.
type reading struct {
	said, sent time.Time
	trip       time.Duration
}

// at returns what the clock would have said to a question that was sent at t.
func (r *reading) at(t time.Time) time.Time { return r.said.Add(t.Sub(r.sent)) }

func (l *link) readClock() (*reading, error) {
	sent := time.Now()
	info, err := l.info()
	if err != nil {
		return nil, err
	}
	return &reading{info.TimeStamp, sent, time.Since(sent)}, nil
}

// A Clock follows the log's, for as long as its client lives.
type Clock struct {
	client *Client
	last   atomic.Pointer[reading]
}

// NewClock returns once it has read the log's clock.
func (c *Client) NewClock(ctx context.Context) (*Clock, error) {
	k := &Clock{client: c}
	if _, err := k.read(ctx); err != nil {
		return nil, err
	}
	go func() {
		for ticks := time.Tick(clockInterval); c.ctx.Err() == nil; {
			select {
			case <-ticks:
				_, _ = k.read(c.ctx) // it fails only with the client
			case <-c.ctx.Done():
			}
		}
	}()
	return k, nil
}

// read asks for as long as that gets quicker, since one question may have been held up by a cut.
func (k *Clock) read(ctx context.Context) (best *reading, err error) {
	for again := true; again; {
		var r *reading
		if err := k.client.call(ctx, func(l *link) (err error) {
			r, err = l.readClock()
			return err
		}); err != nil {
			return nil, err
		}
		again = r.trip > quickTrip && (best == nil || r.trip < best.trip/2)
		if best == nil || r.trip < best.trip {
			best = r
		}
	}
	k.last.Store(best)
	return best, nil
}

// A Moment is a time at which the log's head may be wanted later.
type Moment struct {
	time.Time
	before *reading
}

// Now does not wait for the log.
func (k *Clock) Now() Moment { return Moment{time.Now(), k.last.Load()} }

// InLog returns m by the log's clock, which means the same on every host.
func (m Moment) InLog() time.Time { return m.before.at(m.Time) }

// stamps returns the earliest and the latest stamp that m may have. They are equal unless the clock was set.
func (m Moment) stamps(after *reading) (early, late time.Time) {
	behind, ahead := m.before, after
	if behind.at(m.Time).After(ahead.at(m.Time)) {
		behind, ahead = ahead, behind
	}
	if early, late = behind.at(m.Time), ahead.at(m.Time); late.Sub(early) <= ahead.trip+maxDrift {
		return late, late
	}
	return early, late
}

// HeadAt returns the head that the log would have given if it had been asked at m, which is known to be from low to high.
// If the log's clock was set meanwhile, the messages after least and up to most may be from before m or after it.
func (k *Clock) HeadAt(ctx context.Context, m Moment, low, high uint64) (least, most uint64, err error) {
	after, err := k.read(ctx)
	if err != nil {
		return 0, 0, err
	}
	stepped, err := k.client.steppedSince(ctx, m.before.sent)
	if err != nil {
		return 0, 0, err
	}
	return m.head(after, stepped, low, high, func(seq uint64) (time.Time, error) { return k.client.stampOf(ctx, seq) })
}

// A stamps gives a message's. That of one which has been discarded is zero, so it counts as old.
type stamps func(seq uint64) (time.Time, error)

func (m Moment) head(after *reading, stepped time.Duration, low, high uint64, stampOf stamps) (least, most uint64, err error) {
	early, late := m.stamps(after)
	early, late = early.Add(-stepped), late.Add(stepped)
	if most, err = stampOf.lastBy(late, low, high); err != nil {
		return 0, 0, err
	} else if !early.Equal(late) {
		least, err = stampOf.lastBy(early, low, most)
		return least, most, err
	}
	// The readings agree, but the clock may have been set and set back between them. Then the stamps around the answer may be out of order.
	var around []time.Time
	for _, seq := range slices.Compact([]uint64{max(low, 1), max(most, 1), max(min(most+1, high), 1)}) {
		stamp, err := stampOf(seq)
		if err != nil {
			return 0, 0, err
		}
		around = append(around, stamp)
	}
	if !slices.IsSortedFunc(append(around, after.said.Add(maxDrift)), time.Time.Compare) {
		return low, high, nil
	}
	return most, most, nil
}

// lastBy searches from low to high.
func (stampOf stamps) lastBy(t time.Time, low, high uint64) (uint64, error) {
	for low < high {
		middle := high - (high-low)/2
		if stamp, err := stampOf(middle); err != nil {
			return 0, err
		} else if stamp.After(t) {
			high = middle - 1
		} else {
			low = middle
		}
	}
	return low, nil
}

func (c *Client) stampOf(ctx context.Context, seq uint64) (time.Time, error) {
	var m storedMessage
	err := c.call(ctx, func(l *link) (err error) {
		m, _, err = l.askLeader(fmt.Sprintf(`{"seq":%d}`, seq))
		return err
	})
	return m.Time, err
}
