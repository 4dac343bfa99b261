package drain

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// Arrivals is what a target says of the connections that this gateway has moved to it.
type Arrivals struct {
	Resuming int           // its servers have yet to take up so many
	CutOff   reason.Reason // why one of them last ended one, if any has
	At       time.Time     // when, at the latest
}

const (
	// resumePatience is how long a target's servers have to say that they cannot carry on with a connection.
	resumePatience = 10 * time.Second

	remedyForCutOff = "that server's log says why; another try may lose more"
)

// askTargets notes whether a target has ended a connection that it got from this operation. It waits for
// those that are being taken up, but a target that does not answer fails nothing: the connections have left.
func (op *Operation) askTargets(ctx context.Context) {
	targets := op.filled
	if left := op.before.LeftBehind; len(left) > 0 { // these follow buckets that an earlier operation moved
		targets = slices.AppendSeq(slices.Clone(targets), maps.Keys(op.gateway.Away(slices.Collect(maps.Keys(left)))))
	}
	if len(targets) == 0 || op.cutOff != nil {
		return
	}
	patience := resumePatience
	if op.limit() > 0 {
		patience = min(patience, op.timeLeft()/4)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	known := op.gateway.Known()
	found := make([]error, len(known))
	var asking sync.WaitGroup
	for i, g := range known {
		if slices.Contains(targets, g.Addr) && !g.Down() {
			asking.Go(func() {
				if found[i] = op.askTarget(ctx, g); found[i] != nil {
					cancel()
				}
			})
		}
	}
	asking.Wait()
	op.cutOff = cmp.Or(found...)
}

func (op *Operation) askTarget(ctx context.Context, g fleet.Gateway) error {
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		a, err := op.gateway.Arrivals(ctx, g.Addr)
		if a.CutOff.Given() && a.At.After(op.begun.Add(-op.sinceFirstTry)) {
			return reason.CutOff.Becausef("it was stopped after connections ended as they arrived on %s. Their clients were cut off: %v; %s", g.Name, a.CutOff, remedyForCutOff)
		}
		if err != nil || a.Resuming == 0 || ctx.Err() != nil {
			return nil //nolint:nilerr // see askTargets
		}
		sleep(ctx, pause)
	}
}
