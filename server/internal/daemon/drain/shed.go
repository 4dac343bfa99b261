package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var errGaveWay = errors.New("it gave way to an operator's command")

// Shed is like Move, with the buckets and their targets already chosen. With none, it waits for what earlier moves left behind.
// If it is told what State.Moved was when they were chosen, it fails with [reason.Moving] if another command has moved many since.
func (d *Drainer) Shed(ctx context.Context, by string, shares []balance.Share, plannedAt *int) (*Operation, error) {
	op := newShed(by, shares)
	op.plannedAt, op.owesEarlier = plannedAt, len(shares) == 0
	return d.beginMove(ctx, op)
}

// Refill is Shed for a boot or the end of a roll. Once a move has cut clients off, it moves nothing until an operator has tried again.
func (d *Drainer) Refill(ctx context.Context, by string, shares []balance.Share) (*Operation, error) {
	op := newShed(by, shares)
	op.refill = true
	return d.beginMove(ctx, op)
}

// ShedIfIdle is Shed for when no operator has asked. It lasts no longer than ctx, gives
// way to any other operation, and does nothing if one is running.
func (d *Drainer) ShedIfIdle(ctx context.Context, by string, shares []balance.Share) (Progress, error) {
	return d.runIfIdle(ctx, newShed(by, shares))
}

func (d *Drainer) runIfIdle(ctx context.Context, op *Operation) (Progress, error) {
	d.mu.Lock()
	if d.busyLocked() {
		d.mu.Unlock()
		return Progress{}, nil
	}
	op.automatic, d.current = true, op
	op.start(d)
	d.mu.Unlock()
	defer context.AfterFunc(ctx, func() { op.cancel(context.Cause(ctx)) })()
	<-op.Done()
	return op.Progress(), op.Err()
}

// PassOn is ShedIfIdle for another gateway's request, which knows nothing of what this one's servers have done.
func (d *Drainer) PassOn(ctx context.Context, by string, shares []balance.Share) error {
	s := d.gateway.State()
	d.mu.Lock()
	here := d.hasCutOff(s)
	d.mu.Unlock()
	if here && s.Connections > 0 {
		return reason.CutOff.Becausef("an earlier move cut clients off: %v; %s", s.LastLoss.Why, remedyForAbandoning)
	}
	_, err := d.ShedIfIdle(ctx, by, shares)
	return err
}

func (d *Drainer) busyLocked() bool { return d.current != nil && !d.current.finished() }

func newShed(by string, shares []balance.Share) *Operation {
	op := &Operation{by: by, chosen: map[steering.Bucket]steering.Peer{}}
	for _, s := range shares {
		op.count += s.Conns
		for _, b := range s.Buckets {
			op.chosen[b] = s.To
		}
	}
	return op
}

func (op *Operation) shed(ctx context.Context) error {
	if op.plannedAt != nil && op.before.Moved-*op.plannedAt > op.count/50 {
		return reason.Moving.Because("other commands keep moving its connections; run this one again when they are done")
	}
	var trouble error
	watch, pacer := newWatchdog(), pace.FlatOut(op.begun, pace.MoveSlack, op.count)
	if op.watch = watch; op.automatic {
		pacer = pace.FlatOut(op.begun, 0, op.count) // the balancer has seen already that this is no burst
	}
	for patience, left := 0, len(op.chosen); left > 0; {
		if err := op.checkAbandoned(op.gateway.State()); err != nil {
			return err
		}
		loads := op.gateway.Loads()
		batches := op.chosenBatches(loads)
		if len(batches) == 0 && len(loads) == op.gateway.State().Buckets {
			break // the rest are not just busy: another command has moved them
		}
		if watch.stalled(left) || ctx.Err() != nil {
			return errors.Join(fmt.Errorf("%w: %d buckets remain", cmp.Or(context.Cause(ctx), errStalled), left), trouble)
		}
		if op.review(watch, op.gateway.State(), trouble); len(batches) == 0 {
			sleep(ctx, 2*time.Millisecond)
			continue
		}
		if err := op.checkBars(batches); err != nil {
			return err
		}
		r := op.attemptChosen(ctx, batches, pacer, patience)
		left -= r.buckets
		if r.buckets == 0 && op.automatic && (reason.NoWorker.In(r.trouble) || reason.ConnectionsRefused.In(r.trouble) && patience > 0) {
			return r.trouble // whoever chose that target will choose again
		}
		if r.buckets == 0 && ctx.Err() == nil {
			if err := op.checkChosen(ctx, batches); err != nil {
				return err
			}
		}
		trouble, patience = cmp.Or(r.trouble, trouble), r.nextPatience(ctx, patience)
	}
	return op.settle(ctx)
}

// attemptChosen takes an automatic move's targets as they are, since whoever chose them has asked them.
func (op *Operation) attemptChosen(ctx context.Context, batches []placement.Batch, pacer *pace.Pace, patience int) (r result) {
	var lacks error
	if !op.automatic {
		batches, lacks = op.withoutPartial(ctx, batches)
	}
	if len(batches) > 0 {
		r = op.attempt(ctx, batches, pacer, patience)
	}
	r.trouble = cmp.Or(lacks, r.trouble)
	return r
}

// chosenBatches packs the chosen buckets that are among loads.
func (op *Operation) chosenBatches(loads []steering.Load) (batches []placement.Batch) {
	byTarget := map[steering.Peer][]steering.Load{}
	for _, l := range loads {
		if to, chosen := op.chosen[l.Bucket]; chosen {
			byTarget[to] = append(byTarget[to], l)
		}
	}
	for to, loads := range byTarget {
		batches = append(batches, placement.Spread(loads, []placement.Target{{Peer: to}}, grain)...)
	}
	return batches
}

// checkChosen fails if a target has left the fleet's service since it was chosen.
func (op *Operation) checkChosen(ctx context.Context, batches []placement.Batch) error {
	others, err := op.gateway.Others(ctx)
	if err != nil {
		return err
	}
	for _, b := range batches {
		if !slices.ContainsFunc(others, func(g fleet.Gateway) bool { return g.Peer == b.Target && g.TakesBuckets() }) {
			return fmt.Errorf("its target at %v is no longer serving; run the command again", b.Target.Addr)
		}
	}
	return nil
}
