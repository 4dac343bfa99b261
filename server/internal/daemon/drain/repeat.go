package drain

import (
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Only an operator may repeat what cut clients off. A verdict that says so is lost if the agent stops, so the next one must know too.

// A Loss is the last time that a server closed connections when it was asked to move them. It is zero if none has.
type Loss struct {
	Why      reason.Reason
	Ago      time.Duration
	Forgiven bool // by a Retry
}

// answerForFirstTry notes whether this gateway's servers cut clients off in an earlier try.
func (op *Operation) answerForFirstTry() {
	if op.sinceFirstTry == 0 {
		return
	}
	if loss := op.gateway.State().LastLoss; loss.Why.Given() && loss.Ago < op.sinceFirstTry+time.Since(op.begun) {
		op.cutOff = reason.CutOff.Becausef("an earlier try ended connections, whose clients were cut off: %v; %s", loss.Why, remedyForAbandoning)
	}
}

// askFirstTrysTargets asks all, for nobody knows which they were. A last chance goes on whatever they say, and so asks at its end.
func (op *Operation) askFirstTrysTargets(ctx context.Context) error {
	if op.sinceFirstTry == 0 {
		return nil
	}
	for _, g := range op.gateway.Known() {
		op.filled = append(op.filled, g.Addr)
	}
	if op.isLastChance() {
		return nil
	}
	op.askTargets(ctx)
	op.filled = nil
	return op.cutOff
}

// hasCutOff reports whether this gateway's servers have, since an operator last asked for a move. The caller holds d.mu.
func (d *Drainer) hasCutOff(s State) bool {
	return s.Abandoned.Count > d.forgiven || s.LastLoss.Why.Given() && !s.LastLoss.Forgiven
}

// MayMoveUnasked returns a test of targets. It is false where a move would repeat one that cut clients off, there or here.
func (d *Drainer) MayMoveUnasked() func(steering.Peer) bool {
	s, may := d.gateway.State(), d.isUnbarred()
	d.mu.Lock()
	defer d.mu.Unlock()
	here := d.hasCutOff(s)
	return func(to steering.Peer) bool { return !here && may(to) }
}

func (d *Drainer) isUnbarred() func(steering.Peer) bool {
	bars := d.gateway.Bars()
	return func(to steering.Peer) bool { return !bars[to.Addr].Given() }
}

// checkBars fails if an operation that no operator has asked for would give connections to a gateway that has cut some off.
func (op *Operation) checkBars(batches []placement.Batch) error {
	if !op.automatic && !op.refill {
		return nil
	}
	bars := op.gateway.Bars()
	for _, b := range batches {
		if why := bars[b.Target.Addr]; why.Given() && b.Conns > 0 {
			return reason.CutOff.Becausef("an earlier move to %s cut clients off: %v; replace that server, or run 'relay rebalance' to try again",
				op.gatewayAt(b.Target.Addr).Name, why)
		}
	}
	return nil
}
