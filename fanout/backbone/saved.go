package backbone

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A server that syncs vouches only for what it has written since it started. An earlier run may not have synced,
// or may have been killed between a write and its sync. NATS syncs nothing at a start or for a repeated ID, and cannot be asked to.
var errUnproved = errors.New("the log has this ID from before NATS restarted, and may have delivered it, but nothing shows that NATS synced then")

// awaitSaved returns once a call's messages are on disk. None was written before sent, which is zero if NATS already had one.
func (l *link) awaitSaved(ctx context.Context, seqs []uint64, sent time.Time) error {
	if l.embedded { // which syncs all its files at each start
		return nil
	}
	started, err := l.awaitSync(ctx, slices.Max(seqs))
	if err != nil || started.Before(sent) {
		return err
	}
	written, err := l.written(slices.Min(seqs))
	if err == nil && written.Before(started) {
		return fmt.Errorf("%w, so %w", errUnproved, ErrNoSync)
	}
	return err
}

// written returns the earliest that message seq can have been written, by this host's clock.
func (l *link) written(seq uint64) (at time.Time, err error) {
	err = l.try(func() error {
		stored, found, err := l.askLeader(fmt.Sprintf(`{"seq":%d}`, seq))
		if !found {
			return err
		}
		asked := time.Now()
		info, err := l.info()
		if err == nil {
			at = asked.Add(stored.Time.Sub(info.TimeStamp))
		}
		return err
	})
	return at, err
}
