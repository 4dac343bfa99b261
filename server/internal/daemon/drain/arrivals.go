package drain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// Receipts come as an operation goes (receipts.go). At its end it also asks its targets, for what no receipt has: a loss that
// came later, or while their agents were away, or in an earlier try.

// Arrivals is what a target says of the connections that this gateway has moved to it.
type Arrivals struct {
	Resuming int           // its servers have yet to take up so many
	CutOff   reason.Reason // why one of them last ended one, if any has
	At       time.Time     // when, at the latest

	Doubt      reason.Reason // why it cannot yet say, if so
	DoubtSince time.Time     // when the last of the connections in doubt arrived
}

const remedyForCutOff = "that server's log says why; another try may lose more"

// askTargets notes whether a target has ended a connection that it got from this operation. It waits for
// those that are being taken up, but not for a target that cannot say.
func (op *Operation) askTargets(ctx context.Context) { _ = op.hearTargets(ctx, false) }

// confirmArrivals is askTargets for an operation that is about to report success. It gives a target's
// agent time to restart, and fails if a server there stays silent.
func (op *Operation) confirmArrivals(ctx context.Context) error {
	return op.hearTargets(ctx, !op.automatic && !op.refill && op.gateway.State().Moved > op.before.Moved)
}

func (op *Operation) hearTargets(ctx context.Context, insist bool) error {
	op.readReceipts()
	targets := op.filled
	if left := op.before.LeftBehind; len(left) > 0 { // these follow buckets that an earlier operation moved
		targets = slices.AppendSeq(slices.Clone(targets), maps.Keys(op.gateway.Away(slices.Collect(maps.Keys(left)))))
	}
	if len(targets) == 0 || op.cutOff != nil {
		return op.cutOff
	}
	patience := stallTimeout
	if op.deadline > 0 || !insist && op.limit() > 0 {
		patience = min(patience, op.timeLeft()/4)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	known := op.gateway.Known()
	lost, unknown := make([]error, len(known)), make([]error, len(known))
	var asking sync.WaitGroup
	for i, g := range known {
		if slices.Contains(targets, g.Addr) && !g.Down() {
			asking.Go(func() {
				if unknown[i] = op.askTarget(ctx, g, insist); reason.CutOff.In(unknown[i]) {
					lost[i] = unknown[i]
					cancel()
				}
			})
		}
	}
	_ = op.waitWhile(awaitingReceipts, func() error { asking.Wait(); return nil })
	if op.cutOff = cmp.Or(lost...); insist && !op.credit.waived {
		op.awaitReceipts(ctx)
	}
	for i, g := range known {
		if lost[i] != nil {
			op.cutters = append(op.cutters, g.Peer)
		}
	}
	return cmp.Or(op.cutOff, cmp.Or(unknown...))
}

func (op *Operation) askTarget(ctx context.Context, g fleet.Gateway, insist bool) error {
	begun, patience := time.Now(), handoff.ResumePatience
	if op.limit() > 0 {
		patience = min(patience, op.timeLeft()/4)
	}
	var doubt reason.Reason
	var away bool
	for pause := 5 * time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 200*time.Millisecond) {
		a, err := op.gateway.Arrivals(ctx, g.Addr)
		switch away = err != nil; {
		case a.CutOff.Given() && a.At.After(op.begun.Add(-op.sinceFirstTry)):
			return cutOffAt(g, a.CutOff)
		case err != nil && (!insist || !op.isUp(g.Addr)):
			return nil // if it is down, its clients' fate is that host's
		case err != nil: // its last answer stands
			op.waitFor(obstacle{why: reason.Unreachable.Becausef("%s cannot be asked whether it serves the connections that have moved to it", g.Name)})
		case insist && a.DoubtSince.After(op.begun):
			doubt = a.Doubt
		default:
			doubt = reason.Reason{}
		}
		if !doubt.Given() && (err == nil && a.Resuming == 0 || time.Since(begun) >= patience) {
			break
		}
		sleep(ctx, pause)
	}
	switch {
	case doubt.Given():
		return fmt.Errorf("the connections have moved, but %s has not said that it serves them: %w", g.Name, doubt)
	case away:
		return op.noReceipt(g)
	}
	return nil
}

func (op *Operation) isUp(addr netip.Addr) bool {
	return slices.ContainsFunc(op.gateway.Known(), func(g fleet.Gateway) bool { return g.Addr == addr && !g.Down() })
}
