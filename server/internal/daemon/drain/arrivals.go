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
	Resuming int           // its servers have yet to take up so many, from any source, if it cannot say which
	CutOff   reason.Reason // why one of them last ended one, if any has
	At       time.Time     // when, at the latest

	Doubt      reason.Reason // why it cannot yet say, if so
	DoubtSince time.Time     // when the last of the connections in doubt arrived
}

const remedyForCutOff = "that server's log says why; another try may lose more"

// askTargets notes whether a target has ended a connection that it got from this operation. It waits for
// those that are being taken up or are on trial, but not for a target that cannot say.
func (op *Operation) askTargets(ctx context.Context) { _ = op.hearTargets(ctx, false) }

// confirmArrivals is askTargets for an operation that is about to report success. It gives a target's
// agent time to restart, and fails if that cannot say what has become of some connections.
func (op *Operation) confirmArrivals(ctx context.Context) error {
	return op.hearTargets(ctx, !op.automatic && op.gateway.State().Moved > op.before.Moved)
}

func (op *Operation) hearTargets(ctx context.Context, insist bool) error {
	op.readReceipts()
	targets := slices.Clone(op.filled)
	for addr, a := range op.credit.accounts {
		if a != (handoff.Account{}) {
			targets = append(targets, addr)
		}
	}
	if left := op.before.LeftBehind; len(left) > 0 { // these follow buckets that an earlier operation moved
		targets = slices.AppendSeq(targets, maps.Keys(op.gateway.Away(slices.Collect(maps.Keys(left)))))
	}
	if len(targets) == 0 || op.cutOff != nil {
		return op.cutOff
	}
	patience := stallTimeout
	if !insist && op.limit() > 0 {
		patience = min(patience, op.timeLeft()/4)
	} else if op.deadline > 0 {
		patience = min(patience, op.timeLeft()*3/4) // the rest is for saying why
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
	op.cutOff = cmp.Or(lost...)
	op.readReceipts()
	return cmp.Or(op.cutOff, cmp.Or(unknown...))
}

var noFinding = reason.NoWorker.Because("its agent has no word of them from its servers; look in their logs")

// These bound the time between two questions to a target.
const shortestPause, longestPause = 5 * time.Millisecond, 200 * time.Millisecond

// askTarget cuts a trial short if time is, since those connections have been taken up. No time settles any other.
func (op *Operation) askTarget(ctx context.Context, g fleet.Gateway, insist bool) error {
	begun, patience := time.Now(), handoff.ResumePatience
	if op.limit() > 0 {
		patience = min(patience, op.timeLeft()/4)
	}
	var doubt reason.Reason
	var away bool
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		a, err := op.gateway.Arrivals(ctx, g.Addr)
		account := op.gateway.Accounts()[g.Addr]
		switch away = err != nil; {
		case account.Ended > 0:
			return cutOffAt(g, account.Why)
		case a.CutOff.Given() && a.At.After(op.begun.Add(-op.sinceFirstTry)):
			op.gateway.Blame(g.Addr, a.CutOff)
			return cutOffAt(g, a.CutOff)
		case err != nil && (!insist || !op.isUp(g.Addr)):
			return nil // if it is down, its clients' fate is that host's
		case err != nil: // its last answer stands
			op.waitFor(obstacle{why: reason.Unreachable.Becausef("%s cannot be asked whether it serves the connections that have moved to it", g.Name)})
		case insist && (a.DoubtSince.After(op.begun) || account.Unanswered > 0):
			doubt = cmp.Or(a.Doubt, noFinding)
		default:
			doubt = reason.Reason{}
		}
		settled := err == nil && a.Resuming+account.Unanswered+account.OnTrial == 0 && (!insist || account.Watched == 0)
		if !doubt.Given() && (settled || time.Since(begun) >= patience) {
			break
		}
		if err == nil && insist && account.Unanswered == 0 && account.TrialLeft > 0 { // no answer can settle it sooner
			pause = max(min(account.TrialLeft, longestPause, patience-time.Since(begun)), shortestPause)
		}
		if sleep(ctx, pause); ctx.Err() != nil {
			break
		}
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
