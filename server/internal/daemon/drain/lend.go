package drain

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

const healthInterval = 500 * time.Millisecond

// A Notebook says which buckets are lent, even to the gateway's next agent.
type Notebook interface {
	Lent() []steering.Bucket
	SetLent([]steering.Bucket)
}

// Lend gives the gateway's buckets away while it has no worker, and takes them back afterwards, until ctx ends.
func (d *Drainer) Lend(ctx context.Context, self steering.Peer, notes Notebook) {
	var lender balance.Lender
	was := balance.Well
	for begun := time.Now(); ctx.Err() == nil; tick.Wait(ctx, healthInterval) {
		mode := d.gateway.Mode()
		if mode == "" {
			continue // it has yet to join
		}
		// After a drain, it is for the operator to fill it.
		last := d.lastDrain.Load()
		draining := d.drainBegun.Swap(false) || last != nil && !last.finished()
		if draining || mode != fleet.Serving {
			notes.SetLent(nil)
		}
		if draining || mode == fleet.Drained {
			lender = balance.Lender{}
			continue
		}
		lent := notes.Lent()
		health, buckets := d.gateway.Health(len(lent) > 0)
		step := lender.Step(time.Since(begun), health, buckets > 0, len(lent) > 0)
		if health.Deserted() && health != was && buckets > 0 { // a worker can come and go between two looks
			d.delayRefusals(ctx)
		}
		was = health
		switch step {
		case balance.Wait:
		case balance.Lend:
			if !d.lend(ctx, notes, health) {
				lender.FoundNone(time.Since(begun), len(d.gateway.Known()))
			}
		case balance.Reclaim:
			if away := d.reclaim(ctx, self, lent); ctx.Err() == nil { // an agent that is stopping sees no buckets
				notes.SetLent(away)
			}
		case balance.Forget:
			notes.SetLent(nil)
		}
	}
}

// delayRefusals keeps new clients waiting only if they have something to wait for. A service that is down everywhere refuses them.
func (d *Drainer) delayRefusals(ctx context.Context) {
	err := d.gateway.DelayRefusals(balance.LentWithin) // first, since the search may outlast the gate's own delay
	if err == nil && len(d.borrowers(ctx)) == 0 {
		err = d.gateway.DelayRefusals(0)
	}
	if err != nil {
		d.log.Warn("cannot set how long new clients wait for another gateway", "error", err)
	}
}

// borrowers returns the other gateways that are well.
func (d *Drainer) borrowers(ctx context.Context) []placement.Target {
	others, err := d.gateway.Others(ctx)
	if err != nil {
		return nil
	}
	found := (&Operation{gateway: d.gateway}).ask(ctx, others)
	return slices.DeleteFunc(found.targets, func(t placement.Target) bool { return t.Trouble.Given() })
}

// lend notes the buckets before it tries to give them away. It reports whether it found a borrower.
func (d *Drainer) lend(ctx context.Context, notes Notebook, health balance.Health) bool {
	well := d.borrowers(ctx)
	if health == balance.Leaving { // otherwise it has no client to lose
		well = slices.DeleteFunc(well, func(t placement.Target) bool { return d.isCutter(t.Peer) })
	}
	if len(well) == 0 {
		return false
	}
	var shares []balance.Share
	lent := notes.Lent()
	for _, b := range placement.Spread(d.gateway.Loads(), well, grain) {
		shares, lent = append(shares, balance.Share{To: b.Target, Buckets: b.Buckets}), append(lent, b.Buckets...)
	}
	if len(shares) > 0 {
		slices.Sort(lent)
		notes.SetLent(slices.Compact(lent))
		ctx, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
		defer cancel()
		_, _ = d.ShedIfIdle(ctx, "the agent, which has no worker", shares) // it logs any failure
	}
	return true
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
