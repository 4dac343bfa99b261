package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// stallTimeout is how long an operation goes on while nothing happens. It
	// outlasts the failover of a dead target, and a client that takes all the time
	// allowed for its handshakes: 10 s for TCP, and 15 s for the layers above.
	stallTimeout = 35 * time.Second
	// deathTimeout takes its place while a handoff's other party is unheard. That one may come back and
	// need this gateway's word, until it is declared dead. This outlasts the default grace period, and the verdicts.
	deathTimeout = failover.DefaultGrace + 30*time.Second
	// deliveryTimeout is for how long it is progress that crashed workers' clients take their bytes.
	// They choose how slowly. With a stallTimeout before and after, it comes to under five minutes.
	deliveryTimeout   = 210 * time.Second
	unattendedTimeout = deliveryTimeout + 2*stallTimeout
	// storeTimeout is how long it waits for the store, or for the fronts.
	storeTimeout = 20 * time.Second
	// lastPackets is time for what the fronts sent before they caught up.
	lastPackets = 20 * time.Millisecond
)

var slowStore = reason.NoStore.Because("the store has not answered")

func (op *Operation) drain(ctx context.Context) error {
	g := op.gateway
	was := g.Mode()
	// Fail before anything has changed, if that is possible.
	if op.before.Buckets > 0 {
		if err := op.awaitTargets(ctx); err != nil {
			return err
		}
	}
	if was != fleet.Drained {
		if err := op.setMode(ctx, fleet.Draining); err != nil {
			return err
		}
	}

	total := workOf(op.before.Connections, op.before.Buckets)
	pace := flatOut(op.begun, drainSlack, total)
	if op.within > 0 {
		pace = spreadOver(op.begun, op.within, total)
	}
	for {
		if err := op.empty(ctx, pace); err != nil {
			if errors.Is(err, errNowhere) && was == fleet.Serving {
				// Another drain has taken our last target, and is looking for one itself.
				err = errors.Join(err, op.setMode(ctx, fleet.Serving))
			}
			return err
		}
		op.enter(WaitingForFronts)
		emptied := g.State().Status
		if err := op.awaitFronts(ctx); err != nil {
			return err
		}
		if err := op.setMode(ctx, fleet.Drained); err != nil {
			return err
		}
		// Until it was marked, it could still inherit from a dead gateway.
		if s := g.State(); s.Empty() && s.EmptySince(emptied) {
			return op.checkAbandoned(s)
		}
		if err := op.setMode(ctx, fleet.Draining); err != nil {
			return err
		}
	}
}

// empty returns once the gateway has no bucket, straggler or handoff.
func (op *Operation) empty(ctx context.Context, pace *pace) error {
	var trouble error
	var announced time.Time
	watch, detour := newWatchdog(), &detour{refusers: map[steering.Bucket][]netip.Addr{}}
	op.watch = watch
	for patience := 0; ; {
		s := op.gateway.State()
		if err := op.checkAbandoned(s); err != nil || s.Empty() {
			return err
		}
		watch.delivered(s.Deliveries)
		if watch.await(s.Unheard > 0); watch.stalled(s.Buckets, s.Stragglers, s.Blockers[handoff.Unfinished], -s.Ended) || ctx.Err() != nil {
			return fmt.Errorf("%w: %w", cmp.Or(context.Cause(ctx), errStalled), op.explain(s, trouble))
		}
		if op.within == 0 && watch.outstayed(s) { // a deadline is the operator's own bound
			return fmt.Errorf("it has waited %v for sockets that have no worker: %w", unattendedTimeout, explain(s, nil))
		}
		if s.onlyStationary() && watch.idle() > stationaryGrace {
			return fmt.Errorf("%w; %s", explain(s, nil), remedyForNotOptedIn)
		}
		// No sooner, or a client that is asked to reconnect could come back here. No later, or a server could hear of a drain that has failed.
		failing := s.onlyStationary() && watch.idle() > stationaryGrace-time.Second/2
		if s.Buckets == 0 && s.Stragglers > 0 && !failing && time.Since(announced) > time.Second {
			announced = time.Now()
			op.gateway.Announce()
		}
		loads := op.gateway.Loads()
		if op.review(watch, s, trouble); len(loads) == 0 {
			op.enter(WaitingForStragglers)
			op.reroute(ctx, detour, s.Unwelcome, watch.idle())
			sleep(ctx, 2*time.Millisecond)
			continue
		}
		r := op.round(ctx, loads, pace, patience)
		if ctx.Err() != nil && trouble != nil {
			continue // all that the last round found was the deadline
		}
		if errors.Is(r.trouble, errNowhere) && watch.idle() > 3*time.Second {
			return r.trouble
		}
		trouble, patience = cmp.Or(r.trouble, trouble), r.nextPatience(ctx, patience)
	}
}

func (op *Operation) awaitFronts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	why := reason.Stale.Because("some front may still send packets here; 'relay status' shows which")
	if err := op.waitWhile(why, func() error { return op.gateway.AwaitFronts(ctx) }); err != nil {
		return fmt.Errorf("it is empty, but not safe to power off: %w", err)
	}
	time.Sleep(lastPackets)
	return nil
}

func (op *Operation) setMode(ctx context.Context, mode fleet.Mode) error {
	wait, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err := op.waitWhile(slowStore, func() error { return op.gateway.SetMode(wait, mode) })
	if err != nil && ctx.Err() != nil { // the store may have had no time to answer
		return fmt.Errorf("%w: it had yet to be marked as %v in the store", context.Cause(ctx), mode)
	}
	return err
}

func sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}
