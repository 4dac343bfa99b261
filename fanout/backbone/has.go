package backbone

import (
	"context"
	"errors"

	"github.com/nats-io/nats.go"
)

var errDiscarded = errors.New("backbone: the log has discarded messages that may have had the ID")

// Has reports whether a message after the given one was published with id. It reads them all, so it is for
// a publisher that has waited [PublishTimeout] in vain, after which the log may no longer know a retry.
func (c *Client) Has(ctx context.Context, id string, after uint64) (bool, error) {
	key := withKeys([]Publication{{ID: id}})[0].key
	head, err := c.Head(ctx)
	for err == nil && after < head {
		var page []*nats.Msg
		err = c.call(ctx, func(l *link) (err error) {
			page, err = l.fetchRaw(after)
			return err
		})
		for _, raw := range page {
			if raw.Header.Get(nats.MsgIdHdr) == key {
				return true, nil
			} else if m, _ := decode(raw); m.Seq != after+1 {
				return false, errDiscarded
			}
			after++
		}
	}
	return false, err
}
