package backbone

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// NATS knows a repeated ID, after a restart, only by the message that has it. So no message is discarded within the duplicate window.
// NATS would discard by size alone, and so is given no max_bytes: only routers discard. Publishers wait near a ceiling, which spares the disk; to pass it loses nothing.
// To have NATS refuse instead would not do: it could refuse one message of a pipeline and take the next, and 2.11's replicas then differ after a restart.

const (
	// retentionKey, in the stream's metadata, is how many bytes routers leave, however old.
	retentionKey = "fanout.retention"
	// ceilingKey is how many the log may take in all.
	ceilingKey = "fanout.ceiling"

	// roomInterval is how many bytes a link sends between looks at the log's size. An eighth of the ceiling is left for what all links send unseen.
	roomInterval = 32 << 10
	trimInterval = 250 * time.Millisecond
)

var errFull = errors.New("the log is full of messages that are under five minutes old; give it a larger retention")

// retentionOf is max_bytes for a stream that no router of this release has set up. It is negative if there is no limit.
func retentionOf(c jetstream.StreamConfig) int64 {
	if n, err := strconv.ParseInt(c.Metadata[retentionKey], 10, 64); err == nil {
		return n
	}
	return c.MaxBytes
}

// ceilingOf is not positive for either of those.
func ceilingOf(c jetstream.StreamConfig) int64 {
	n, _ := strconv.ParseInt(c.Metadata[ceilingKey], 10, 64)
	return n
}

func setRoom(c *jetstream.StreamConfig, retention, ceiling int64) {
	c.MaxBytes, c.Metadata[retentionKey], c.Metadata[ceilingKey] = -1, strconv.FormatInt(retention, 10), strconv.FormatInt(ceiling, 10)
}

func full(info *jetstream.StreamInfo) bool {
	most := ceilingOf(info.Config)
	return most > 0 && info.State.Bytes > uint64(most-most/8)
}

// CheckRoom fails while the log is too full to take a publication.
func (c *Client) CheckRoom(ctx context.Context) error {
	var info *jetstream.StreamInfo
	err := c.call(ctx, func(l *link) (err error) {
		info, err = l.info()
		return err
	})
	if err == nil && full(info) {
		return errFull
	}
	return err
}

// checkRoom fails with errFull unless pubs may be sent.
func (l *link) checkRoom(pubs []keyed) error {
	var size int64
	for _, p := range pubs {
		size += int64(p.size())
	}
	sent := l.sent.Add(size)
	if sent-l.sentAtLook.Load() < roomInterval && !l.full.Load() {
		return nil
	}
	err := l.try(func() error {
		info, err := l.info()
		if err == nil {
			l.full.Store(full(info))
			l.sentAtLook.Store(sent)
		}
		return err
	})
	if err == nil && l.full.Load() {
		return errFull
	}
	return err
}

// keepTrimming runs until the client ends.
func (c *Client) keepTrimming() {
	for ticks := time.Tick(trimInterval); ; {
		select {
		case <-ticks:
		case <-c.ctx.Done():
			return
		}
		if l := c.current(); l != nil {
			if err := l.trim(); err != nil {
				slog.Debug("cannot discard the log's oldest messages", "err", explain(l.nc, err))
			}
		}
	}
}

// aside returns l for a router's chores, whose failure must not break the link that feeds the hubs.
func (l *link) aside() (_ *link, done func()) {
	ctx, cancel := context.WithTimeout(l.ctx, checkTimeout) // a cluster that changes its leader may drop a question
	return &link{ctx: ctx, nc: l.nc, js: l.js, stream: l.stream, log: l.log}, cancel
}

// trim discards what is both beyond the retention and outside the duplicate window.
func (l *link) trim() error {
	l, done := l.aside()
	defer done()
	for {
		info, err := l.info()
		if err != nil {
			return err
		}
		if surplus(info) <= retentionOf(info.Config)/64 || retentionOf(info.Config) <= 0 {
			return nil
		}
		first := info.State.LastSeq
		young, found, err := l.askLeader(fmt.Sprintf(`{"start_time":%q}`, info.TimeStamp.Add(-info.Config.Duplicates).Format(time.RFC3339Nano)))
		if found {
			first = min(first, young.Seq)
		}
		if err == nil && first > info.State.FirstSeq {
			first, err = l.firstToKeep(info.State.FirstSeq, first)
		}
		if err != nil || first <= info.State.FirstSeq {
			return err
		}
		if err := l.stream.Purge(l.ctx, jetstream.WithPurgeSequence(first)); err != nil {
			return err
		}
	}
}

func surplus(info *jetstream.StreamInfo) int64 {
	return int64(info.State.Bytes) - retentionOf(info.Config)
}

// firstToKeep reads some of the oldest messages, since nothing else gives their sizes. It returns at most limit.
func (l *link) firstToKeep(oldest, limit uint64) (uint64, error) {
	page, err := l.fetchRaw(oldest - 1)
	if err != nil {
		return 0, err
	}
	info, err := l.info()
	if err != nil || info.State.FirstSeq != oldest { // another router is at work
		return 0, err
	}
	spare, first := surplus(info), oldest
	for _, raw := range page {
		m, err := decode(raw)
		if err != nil {
			return 0, err
		} else if spare <= 0 {
			break
		}
		spare, first = spare-int64(raw.Size()), m.Seq+1 // with the headers of a fetch, that is more than it takes on disk
	}
	return min(first, limit), nil
}
