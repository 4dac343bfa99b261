package agent

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A frontBarrier finds out when no front will send this gateway another client's packet.
type frontBarrier struct {
	store    store.Ordinary
	ping     func(context.Context, []netip.Addr) ([]netip.Addr, error)
	counters func() (map[string]uint64, error)
}

// await returns once each front has applied all that is stored, is drained, or is heard
// by nobody. One that returns with an old table then costs retransmissions, never a reset.
func (b frontBarrier) await(ctx context.Context, leaves ...steering.Commit) error {
	var trouble error
	for {
		unheard, err := b.store.AwaitSteering(ctx, leaves...)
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
