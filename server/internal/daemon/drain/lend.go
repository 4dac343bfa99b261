package drain

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const healthInterval = 500 * time.Millisecond

// Lend gives the gateway's buckets away while it has no worker, and takes them back afterwards, until ctx ends.
func (d *Drainer) Lend(ctx context.Context, self steering.Peer) {
	var lender balance.Lender
	var lent []steering.Bucket
	for begun := time.Now(); ctx.Err() == nil; sleep(ctx, healthInterval) {
		// After a drain, it is for the operator to fill it.
		if serving := d.gateway.Mode() == fleet.Serving; d.drainBegun.Swap(false) || !serving {
			lender, lent = balance.Lender{}, nil
			continue
		}
		health, buckets := d.gateway.Health(len(lent) > 0)
		switch lender.Step(time.Since(begun), health, buckets > 0, len(lent) > 0) {
		case balance.Wait:
		case balance.Lend:
			lent = append(lent, d.lend(ctx)...)
			slices.Sort(lent)
			lent = slices.Compact(lent)
		case balance.Reclaim:
			lent = d.reclaim(ctx, self, lent)
		case balance.Forget:
			lent = nil
		}
	}
}

// lend returns the buckets that it has tried to give away.
func (d *Drainer) lend(ctx context.Context) (lent []steering.Bucket) {
	others, err := d.gateway.Others(ctx)
	if err != nil {
		return nil
	}
	found := (&Operation{gateway: d.gateway}).ask(ctx, others)
	well := slices.DeleteFunc(found.targets, func(t placement.Target) bool { return t.Trouble.Given() })
	if len(well) == 0 {
		return nil
	}
	var shares []balance.Share
	for _, b := range placement.Spread(d.gateway.Loads(), well, grain) {
		shares, lent = append(shares, balance.Share{To: b.Target, Buckets: b.Buckets}), append(lent, b.Buckets...)
	}
	if len(shares) > 0 {
		ctx, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
		defer cancel()
		_, _ = d.ShedIfIdle(ctx, "the agent, which has no worker", shares) // it logs any failure
	}
	return lent
}

// reclaim returns the buckets that are still away.
func (d *Drainer) reclaim(ctx context.Context, self steering.Peer, lent []steering.Bucket) (away []steering.Bucket) {
	for owner, buckets := range d.gateway.Away(lent) {
		wait, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
		if !d.drainBegun.Load() {
			err := d.gateway.PassOn(wait, owner, []balance.Share{{To: self, Buckets: buckets}})
			d.log.Info("it has a worker again, and asked for its buckets back", "owner", owner, "buckets", len(buckets), "error", err)
		}
		cancel()
	}
	for _, buckets := range d.gateway.Away(lent) {
		away = append(away, buckets...)
	}
	return away
}
