package drain

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// stragglerGrace is how long a move waits for the next of the stragglers that it was not asked to move, such as handshakes.
const stragglerGrace = 2 * time.Second

// relinkGrace is how long a move waits for a new agent's workers, before it does what it can without them.
const relinkGrace = 5 * time.Second

func (op *Operation) move(ctx context.Context) error {
	if err := op.awaitTargets(ctx); err != nil {
		return err
	}
	for begun := time.Now(); len(op.gateway.Unlinked()) > 0 && time.Since(begun) < relinkGrace && ctx.Err() == nil; {
		sleep(ctx, 20*time.Millisecond)
	}
	var trouble error
	var unlinked []string
	watch := newWatchdog()
	op.watch = watch
	wanted, pace := op.count, toRelieve(op.begun, op.count)
	for patience := 0; wanted > 0; {
		s := op.gateway.State()
		if err := op.checkAbandoned(s); err != nil {
			return err
		}
		if s.Absent = unlinked; watch.stalled(wanted) || ctx.Err() != nil {
			return fmt.Errorf("%w: %w", cmp.Or(context.Cause(ctx), errStalled), op.explain(s, trouble))
		}
		unlinked = op.gateway.Unlinked() // first, or one could link in between and count in neither
		loads := op.gateway.Loads()
		op.review(watch, s, trouble)
		picked := placement.Pick(loads, wanted)
		if conns(picked) < wanted && len(loads) < s.Buckets && watch.idle() < stragglerGrace {
			sleep(ctx, 2*time.Millisecond) // some buckets have only just arrived
			continue
		}
		// Too few are free to move, yet the busy buckets or the unlinked workers may have more.
		short := (len(loads) < s.Buckets || len(unlinked) > 0) && wanted-conns(loads) > op.count/10
		if len(picked) == 0 && !short {
			break // it has no more
		} else if len(picked) == 0 && len(unlinked) > 0 {
			sleep(ctx, 20*time.Millisecond)
			continue
		}
		r := op.round(ctx, picked, pace, patience)
		if r.conns == conns(picked) && !short {
			wanted = 0 // as near as whole buckets allow
		}
		wanted = max(wanted-r.conns, 0)
		trouble, patience = cmp.Or(r.trouble, trouble), r.nextPatience(ctx, patience)
	}
	return op.settle(ctx)
}

// settle waits until the targets have stored their claims, so that any command may follow,
// and until its connections have followed their buckets. It fails if they stop doing so.
func (op *Operation) settle(ctx context.Context) error {
	moved, lastMoved := -1, time.Time{}
	for ; ; sleep(ctx, 2*time.Millisecond) {
		s := op.gateway.State()
		left := op.countLeftBehind(s)
		if uncounted := s.Blockers[handoff.Unattended]; uncounted > 0 && !op.automatic && time.Since(lastMoved) > stragglerGrace/2 {
			if s.Absent = op.gateway.Unlinked(); len(s.Absent) > 0 { // they may be theirs
				left += uncounted
				op.leftBehind.Store(int64(left))
				sleep(ctx, 20*time.Millisecond)
			}
		}
		op.enter(WaitingForStragglers)
		if err := op.checkAbandoned(s); err != nil {
			return err
		}
		if s.Buckets = 0; s.Moved > moved { // the rest of the buckets are to stay
			moved, lastMoved = s.Moved, time.Now()
		}
		switch waited := time.Since(lastMoved); {
		case s.Unacknowledged == 0 && (s.Stragglers == 0 || waited > stragglerGrace && (left == 0 || op.automatic)):
			return nil
		case (waited > stallTimeout || ctx.Err() != nil) && s.Unacknowledged == 0:
			return fmt.Errorf("%w: %w; those connections still work, and follow their buckets when they can",
				cmp.Or(context.Cause(ctx), errStalled), explain(s, nil))
		case waited > stallTimeout || ctx.Err() != nil:
			return fmt.Errorf("%d handoffs are committed, but their targets have not acknowledged them; %w", s.Unacknowledged, waitingForPeers(s))
		case waited > noticeable:
			op.waitFor(obstacles(s, nil)...)
		}
	}
}

func (op *Operation) countLeftBehind(s State) (left int) {
	for _, b := range op.sent {
		left += s.LeftBehind[b]
	}
	op.leftBehind.Store(int64(left))
	return left
}

func conns(loads []steering.Load) (total int) {
	for _, l := range loads {
		total += l.Conns
	}
	return total
}
