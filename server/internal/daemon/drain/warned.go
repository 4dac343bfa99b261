package drain

import (
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// Hosts are often warned together, each by a command of its own. A drain that has time to
	// spare waits until none has begun for warningGap, so as to send nothing to one of the others.
	warningGap, longestWarning = 500 * time.Millisecond, 2 * time.Second
	// warningShare of its time is the most that it spends on that.
	warningShare = 0.14
	// newsPerGateway is a little more than an agent's pause between two updates of the members.
	newsPerGateway = 250 * time.Microsecond
	lookForWarned  = 20 * time.Millisecond
)

// gapFor is shorter for a long drain, which sends little of its load anywhere in that time, and has less to spare.
func gapFor(work int) time.Duration {
	return max(warningGap-(pace.Longest(work)-pace.Longest(0))/10, 200*time.Millisecond)
}

// awaitOthersWarned uses the wait to ask its targets, if they are many and there is no burst. Their answers stand
// unless another host is warned. A small drain has no use for the time that this saves, and would only ask again and again.
func (op *Operation) awaitOthersWarned(ctx context.Context, work int) {
	if op.before.Connections == 0 || op.isShortOfTime(work) {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, op.begun.Add(op.atMost(longestWarning, warningShare)))
	defer cancel()
	for before, asked, latest := 0, 0, time.Now(); ; {
		known := op.gateway.Known()
		if sources := len(op.sources(known)); sources > before {
			before, latest, op.surveyed = sources, time.Now(), nil
		}
		quiet := time.Since(latest) - time.Duration(len(known))*newsPerGateway
		switch {
		case ctx.Err() != nil || op.rushed.Load() || quiet > 0 && time.Since(latest) >= gapFor(work):
			return
		case quiet > 0 && asked < before && len(known) > placement.MaxTargets && work > pace.SteadyRate && !op.bursting.Load():
			asked = before
			if s := op.ask(ctx, known); ctx.Err() == nil && len(s.targets) > 0 {
				op.surveyed = &s
			}
		default:
			sleep(ctx, lookForWarned)
		}
	}
}

// mostHeldBack is how many rounds may leave buckets for the silent. Each costs another look for targets.
const mostHeldBack = 3

// holdBack returns the loads for this round. Among many drains a busy fleet may answer only a few
// probes, and those targets must not get everybody's share, unless there is no time to ask again.
func (op *Operation) holdBack(loads []steering.Load, targets int) []steering.Load {
	hurried := op.deadline > 0 && pace.Longest(conns(loads))+2*longGrace > op.timeLeft()
	swamped := op.isDrain && op.asked >= placement.MaxTargets && 4*targets < 3*op.asked && len(op.sources(op.gateway.Known())) > 1
	if !swamped || op.heldBack == mostHeldBack || hurried || op.rushed.Load() {
		return loads
	}
	op.heldBack++
	return loads[:(len(loads)*targets+op.asked-1)/op.asked]
}
