package backbone

import (
	"cmp"
	"context"
	"math"
	"sort"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

const (
	// quickTrip is a round trip that is not worth repeating.
	quickTrip = 2 * time.Millisecond
	// maxDoubts is how many times a cluster is asked for an answer that knows of the latest message.
	maxDoubts = 4
)

// HeadAt returns what the number of the latest message was at t, given that it was between low and high.
// The answer is a range, as wide as a round trip and any step of the clock. It goes by the log's own clock, which need not agree with this host's.
func (c *Client) HeadAt(ctx context.Context, t time.Time, low, high uint64) (least, most uint64, err error) {
	// One answer that is held up, as by a cut, leaves a wide range. So it asks again for as long as that gets quicker.
	for before := time.Duration(math.MaxInt64); low < high; {
		var trip time.Duration
		if low, high, trip, err = c.narrow(ctx, t, low, high); err != nil || trip < quickTrip || trip > before/2 {
			break
		}
		before = trip
	}
	return min(low, high), high, err
}

// narrow reads the log's clock once, which takes trip.
func (c *Client) narrow(ctx context.Context, t time.Time, low, high uint64) (least, most uint64, trip time.Duration, err error) {
	// Each question has its own time limit. On a slow link the whole search would never fit in one.
	var gaveUp error // which is no fault of the link
	doubts := 0
	err = c.retry(ctx, func(l *link) error {
		var info *jetstream.StreamInfo
		sent := time.Now()
		err := l.try(func() (err error) {
			info, err = l.info()
			return err
		})
		if err != nil {
			return err
		}
		r := reading{info.TimeStamp, sent, time.Now()}
		if info.State.LastSeq < high { // an old leader, or a log that has lost messages, and would say so for ever
			if doubts++; info.Config.Replicas > 1 && doubts < maxDoubts {
				return errOldLeader
			}
			least, most, trip = low, high, 0
			return nil
		}
		search := func(then time.Time) uint64 {
			return low + uint64(sort.Search(int(high-low), func(i int) bool {
				seq := low + uint64(i) + 1
				if err != nil || seq < info.State.FirstSeq {
					return seq >= info.State.FirstSeq
				}
				if gaveUp = ctx.Err(); gaveUp != nil {
					return true
				}
				var m *jetstream.RawStreamMsg
				err = l.try(func() (err error) {
					m, err = l.stream.GetMsg(l.ctx, seq)
					return err
				})
				return err != nil || m.Time.After(then)
			}))
		}
		early, late := c.clock.at(t, r, low)
		least, most, trip = search(early), search(late), r.trip()
		return err
	})
	return least, most, trip, cmp.Or(err, gaveUp)
}
