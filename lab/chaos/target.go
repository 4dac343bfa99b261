package chaos

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
)

// killTarget gathers every connection on one gateway, drains that as a burst
// begins, and cuts a target's power. The drain must go on to the others.
func killTarget(ctx context.Context, r *run, f fault, target lab.NodeStatus) (mend, error) {
	mended := func() error { return nil }
	all := names(r.lab.Role(gateway))
	r.operated.take(ctx, all...)
	defer r.operated.release(all...)
	source := r.sourceFor(target.Name)
	if !r.gatherOn(ctx, source) || !r.undrainAll(ctx) {
		return mended, ctx.Err()
	}
	round := r.Workload.Round
	if err := r.load.SleepUntil(ctx, (r.load.Now()/round+1)*round); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.Go(func() error {
		outcome, err := r.drain(ctx, source)
		r.say("the drain of %s, whose target died: %+v", source, outcome)
		r.require(err, judge.AllOrNothing, "a drain did not survive its target")
		return nil
	})
	r.awaitArrivals(ctx, target.Name)
	sleep(ctx, f.time)
	f.effect, f.time, f.strike = dark, 10*time.Second, reboot()
	err := errors.Join(r.suffer(ctx, f), group.Wait())
	r.require(r.undrain(ctx, recovery, source), judge.AllOrNothing, "a gateway could not be undrained")
	return mended, err
}

func (r *run) sourceFor(target string) string { return without(names(r.lab.Role(gateway)), target)[0] }

// gatherOn leaves every other gateway drained, unless it fails.
func (r *run) gatherOn(ctx context.Context, source string) bool {
	all := names(r.lab.Role("gateway"))
	err := r.undrain(ctx, recovery, source)
	for _, g := range without(all, source) {
		err = errors.Join(err, retry(ctx, recovery, func(ctx context.Context) error { _, err := r.drain(ctx, g); return err }))
	}
	r.require(err, judge.AllOrNothing, "a mended fleet could not be drained")
	if err != nil {
		r.undrainAll(ctx)
	}
	return err == nil
}

func (r *run) undrainAll(ctx context.Context) bool {
	var err error
	for _, g := range r.lab.Role(gateway) {
		err = errors.Join(err, r.undrain(ctx, recovery, g.Name))
	}
	r.require(err, judge.AllOrNothing, "a gateway could not be undrained")
	return err == nil
}

// awaitArrivals waits until a gateway has a connection.
func (r *run) awaitArrivals(ctx context.Context, gateway string) {
	r.require(retry(ctx, recovery, func(ctx context.Context) error {
		gateways, err := r.fleet.Gateways(ctx)
		for _, g := range gateways {
			if g.Name == gateway && g.Connections > 0 {
				return nil
			}
		}
		return errors.Join(err, errors.New("it has no connection"))
	}), judge.Witnessed, gateway+" was never a target")
}
