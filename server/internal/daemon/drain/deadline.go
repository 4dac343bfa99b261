package drain

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// giveDeadline has a drain with no limit begin again with r's. Whoever is watching it goes on watching.
func (op *Operation) giveDeadline(r Request) {
	op.mu.Lock()
	defer op.mu.Unlock()
	r.Deadline += time.Since(op.begun)
	op.later = r
	op.endUntimed()
}

// rushIfSooner stops a drain from using time that it no longer has.
func (op *Operation) rushIfSooner(r Request) {
	op.mu.Lock()
	defer op.mu.Unlock()
	if r.Deadline > 0 && time.Since(op.begun)+r.Deadline < max(op.deadline, op.later.Deadline) {
		op.rushed.Store(true)
	}
}

func (op *Operation) takeDeadline() bool {
	op.mu.Lock()
	defer op.mu.Unlock()
	if op.deadline > 0 || op.later.Deadline == 0 {
		return false
	}
	op.deadline, op.with = op.later.Deadline, slices.Concat(op.with, op.later.With)
	return true
}

// isLastChance reports whether what this drain leaves will be lost.
func (op *Operation) isLastChance() bool { return op.deadline > 0 && op.goingDown.Load() }

// isShortOfTime reports whether so much work might take a busy host past its deadline.
func (op *Operation) isShortOfTime(work int) bool {
	return op.deadline > 0 && pace.Longest(work) > op.timeLeft()
}

func (op *Operation) rushes() bool { return op.lends.Load() || op.rushed.Load() || op.hindered.Load() }

// watchForHindrance ends the spreading once anything seems unable to move. Its server is told, and it is
// evicted, only when the last bucket has gone, and nobody knows how long that will take.
func (op *Operation) watchForHindrance(ctx context.Context) {
	look := op.gateway.Inventories(ctx)
	// An inventory walks every socket, and could hurry a drain no more that already puts time first.
	for sleep(ctx, lookInterval); op.pressed.Load() && ctx.Err() == nil; {
		sleep(ctx, lookInterval)
	}
	if ctx.Err() != nil {
		return
	}
	op.hindered.Store(look().hinders())
	// What a server or a target refuses shows only once it has been tried.
	for before := (State{}); ctx.Err() == nil && !op.hindered.Load(); sleep(ctx, lookInterval) {
		s := op.gateway.State()
		if s.Buckets == 0 {
			return
		}
		for why := range s.Blockers {
			if before.Blockers[why] > 0 && isHindrance(why) && why.Code != reason.Busy {
				op.hindered.Store(true)
			}
		}
		before = s
	}
}

// isHindrance leaves out handshakes, which a deadline gives up in time, and busy workers, which haste would make busier.
func isHindrance(why reason.Reason) bool {
	return why.Code != reason.Handshake && why != handoff.LateToYield
}

func (inv Inventory) hinders() bool {
	for _, o := range inv.Obstacles {
		if isHindrance(o.Why) {
			return true
		}
	}
	return len(inv.Absent)+len(inv.Unaccepted)+len(inv.Unclosed) > 0
}

// hopesForTarget reports whether the rest of a deadline is worth spending on a gateway that takes nothing just now.
func (op *Operation) hopesForTarget() bool {
	return op.deadline > 0 && slices.ContainsFunc(op.gateway.Known(), func(g fleet.Gateway) bool {
		return g.MayTakeBuckets() && op.mayUse(g) && !slices.Contains(op.with, g.Name)
	})
}

// atMost cuts a wait to a share of the deadline, if there is one.
func (op *Operation) atMost(wait time.Duration, share float64) time.Duration {
	if op.deadline == 0 {
		return wait
	}
	return min(wait, time.Duration(share*float64(op.deadline)))
}

// timeLeft is how long the drain will go on if nothing more happens.
func (op *Operation) timeLeft() time.Duration {
	if op.limit() == 0 {
		return stallTimeout - op.watch.stuck()
	}
	return op.limit() - time.Since(op.begun)
}
