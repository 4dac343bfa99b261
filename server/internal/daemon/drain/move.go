package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// stragglerGrace is how long a move waits for the next of the stragglers that it was not asked to move, such as handshakes.
const stragglerGrace = 2 * time.Second

func (op *Operation) move(ctx context.Context) error {
	if err := op.awaitTargets(ctx); err != nil {
		return err
	}
	var trouble error
	watch := newWatchdog()
	op.watch = watch
	wanted, pacer := op.count, pace.ToRelieve(op.begun, op.count)
	for patience := 0; wanted > 0; {
		s := op.gateway.State()
		if err := op.checkAbandoned(s); err != nil {
			return err
		}
		if s.Absent = op.gateway.Unlinked(); watch.stalled(wanted) || ctx.Err() != nil {
			return fmt.Errorf("%w: %w", cmp.Or(context.Cause(ctx), errStalled), op.explain(s, trouble))
		}
		loads := op.gateway.Loads()
		if op.review(watch, s, trouble); len(s.Absent) > 0 { // it would move their connections uncounted
			sleep(ctx, 20*time.Millisecond)
			continue
		}
		picked := placement.Pick(loads, wanted)
		if conns(picked) < wanted && len(loads) < s.Buckets && watch.idle() < stragglerGrace {
			sleep(ctx, 2*time.Millisecond) // some buckets have only just arrived
			continue
		}
		// Too few are free to move, yet the busy buckets may have more.
		short := len(loads) < s.Buckets && wanted-conns(loads) > op.count/10
		if len(picked) == 0 && !short {
			break // it has no more
		}
		r := op.round(ctx, picked, pacer, patience)
		if r.conns == conns(picked) && !short {
			wanted = 0 // as near as whole buckets allow
		}
		wanted = max(wanted-r.conns, 0)
		trouble, patience = cmp.Or(r.trouble, trouble), r.nextPatience(ctx, patience)
	}
	op.owesEarlier = op.count-op.sentConns > op.count/10 && conns(op.gateway.Loads()) == 0
	return op.settle(ctx)
}

// settle waits until the targets have stored their claims, so that any command may follow,
// and until its connections have followed their buckets. It fails if they stop doing so.
func (op *Operation) settle(ctx context.Context) error {
	moved, lastMoved, allAcknowledged := -1, time.Time{}, time.Time{}
	for ; ; sleep(ctx, 2*time.Millisecond) {
		s := op.gateway.State()
		left := op.countLeftBehind(s)
		op.enter(WaitingForStragglers)
		if err := op.checkAbandoned(s); err != nil {
			return err
		}
		if s.Buckets = 0; s.Moved > moved { // the rest of the buckets are to stay
			moved, lastMoved = s.Moved, time.Now()
		}
		if s.Unacknowledged == 0 { // each new offer of a straggler is unacknowledged for a moment
			allAcknowledged = time.Now()
		}
		switch waited := time.Since(lastMoved); {
		case s.Unacknowledged == 0 && (s.Stragglers == 0 || waited > stragglerGrace && (left == 0 || op.automatic)):
			return op.confirmArrivals(ctx)
		case (waited > stallTimeout || ctx.Err() != nil) && s.Unacknowledged == 0:
			return fmt.Errorf("%w: %w; those connections still work, and follow their buckets when they can",
				cmp.Or(context.Cause(ctx), errStalled), explain(s, nil))
		case waited > stallTimeout && time.Since(allAcknowledged) > stragglerGrace || ctx.Err() != nil:
			return errors.Join(context.Cause(ctx), fmt.Errorf("%d handoffs are committed, but their targets have not acknowledged them; %w", s.Unacknowledged, waitingForPeers(s)))
		case waited > noticeable:
			op.waitFor(obstacles(s, nil)...)
		}
	}
}

// countLeftBehind lets a few slow handshakes go, since a public port always has some. More would spoil the move's count.
func (op *Operation) countLeftBehind(s State) (left int) {
	sum := func(byBucket map[steering.Bucket]int) (n int) {
		buckets := slices.Values(op.sent)
		if op.owesEarlier {
			buckets = maps.Keys(byBucket)
		}
		for b := range buckets {
			n += byBucket[b]
		}
		return n
	}
	left, handshakes := sum(s.LeftBehind), sum(s.Handshakes)
	if accepted := sum(s.Accepted); accepted > op.sentConns/10 {
		left, handshakes = left+accepted, handshakes-accepted
	}
	op.handshakes.Store(int64(handshakes))
	op.leftBehind.Store(int64(left))
	return left
}

func conns(loads []steering.Load) (total int) {
	for _, l := range loads {
		total += l.Conns
	}
	return total
}
