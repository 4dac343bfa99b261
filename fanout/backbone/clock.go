package backbone

import (
	"context"
	"sync/atomic"
	"time"
)

// The log's clock expires a publication's ID, and need not agree with the host's. So a time that travels is counted by that clock.

const (
	clockInterval = 10 * time.Second
	// quickTrip is a round trip that is not worth repeating.
	quickTrip = 2 * time.Millisecond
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
	if err := k.read(ctx); err != nil {
		return nil, err
	}
	go func() {
		for ticks := time.Tick(clockInterval); c.ctx.Err() == nil; {
			select {
			case <-ticks:
				_ = k.read(c.ctx) // it fails only with the client
			case <-c.ctx.Done():
			}
		}
	}()
	return k, nil
}

// read asks for as long as that gets quicker, since one question may have been held up by a cut.
func (k *Clock) read(ctx context.Context) error {
	var best *reading
	for again := true; again; {
		var r *reading
		if err := k.client.call(ctx, func(l *link) (err error) {
			r, err = l.readClock()
			return err
		}); err != nil {
			return err
		}
		again = r.trip > quickTrip && (best == nil || r.trip < best.trip/2)
		if best == nil || r.trip < best.trip {
			best = r
		}
	}
	k.last.Store(best)
	return nil
}

// A Moment is a time by the host's clock, which can also be given by the log's.
type Moment struct {
	time.Time
	before *reading
}

// Now does not wait for the log.
func (k *Clock) Now() Moment { return Moment{time.Now(), k.last.Load()} }

// InLog returns m by the log's clock, which means the same on every host.
func (m Moment) InLog() time.Time { return m.before.at(m.Time) }
