package agent

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// steeredPause spaces the barriers, each of which costs every front a write.
const steeredPause = 100 * time.Millisecond

// A frontBarrier finds out when no front will send this gateway another client's packet.
type frontBarrier struct {
	self     netip.Addr
	store    store.Ordinary
	ping     func(context.Context, []netip.Addr) ([]netip.Addr, error)
	counters func() (map[string]uint64, error)
}

// await returns once each front has applied all that is stored, is drained, or is heard
// by nobody. One that returns with an old table then costs retransmissions, never a reset.
//
// What is stored may have no new owner for a bucket that this gateway has given up. So while it
// has no buckets, it also waits until each of those fronts says that it steers none here.
func (b frontBarrier) await(ctx context.Context, hasBuckets func() bool, leaves ...steering.Commit) error {
	var trouble error
	for {
		emptied := b.self
		if hasBuckets() {
			emptied = netip.Addr{}
		}
		unheard, err := b.store.AwaitSteering(ctx, emptied, leaves...)
		if errors.Is(err, store.ErrSteered) {
			select {
			case <-ctx.Done():
				return err
			case <-time.After(steeredPause):
				trouble = err
				continue
			}
		}
		if err != nil && trouble != nil {
			return trouble
		} else if err != nil || len(unheard) == 0 {
			return err
		}
		err = b.confirmSilence(ctx, unheard)
		switch {
		case err == nil:
			return nil
		case ctx.Err() == nil:
			trouble = err
		case trouble != nil:
			return trouble
		default:
			return fmt.Errorf("%w: %s seems to be off, but it takes a second to be sure; run the drain again", context.Cause(ctx), unheard[0].Name)
		}
	}
}

// confirmSilence checks from here what the other fronts say, for they may be the ones that are cut off from it.
func (b frontBarrier) confirmSilence(ctx context.Context, fronts []fleet.Front) error {
	before, err := b.counters()
	if err != nil {
		return err
	}
	var addrs []netip.Addr
	for _, f := range fronts {
		addrs = append(addrs, f.Addr)
	}
	if addrs, err = b.ping(ctx, addrs); err != nil {
		return err
	}
	heard := slices.DeleteFunc(slices.Clone(fronts), func(f fleet.Front) bool { return !slices.Contains(addrs, f.Addr) })
	if len(heard) > 0 {
		return store.StaleFronts(heard)
	}
	after, err := b.counters()
	if err == nil && after["forwarded"] != before["forwarded"] {
		return fmt.Errorf("clients' packets still come here: %w", store.StaleFronts(fronts))
	}
	return err
}
