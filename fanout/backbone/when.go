package backbone

import (
	"context"
	"sort"
	"time"
)

// HeadAt returns what the number of the latest message was at t, given that it was between low and high.
// The answer is a range, as wide as a round trip. It goes by the log's own clock, which need not agree with this host's.
func (c *Client) HeadAt(ctx context.Context, t time.Time, low, high uint64) (least, most uint64, err error) {
	if low >= high {
		return high, high, nil
	}
	err = c.call(ctx, func(l *link) error {
		sent := time.Since(t)
		stream, err := l.js.Stream(l.ctx, streamName)
		if err != nil {
			return err
		}
		answered, info := time.Since(t), stream.CachedInfo()
		search := func(ago time.Duration) uint64 {
			return low + uint64(sort.Search(int(high-low), func(i int) bool {
				seq := low + uint64(i) + 1
				if err != nil || seq < info.State.FirstSeq || seq > info.State.LastSeq {
					return seq >= info.State.FirstSeq
				}
				m, failed := stream.GetMsg(l.ctx, seq)
				err = failed
				return err != nil || m.Time.After(info.TimeStamp.Add(-ago))
			}))
		}
		least, most = search(answered), search(sent)
		return err
	})
	return least, most, err
}
