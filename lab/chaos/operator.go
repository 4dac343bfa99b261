package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge"
)

const (
	// attention is how long an operator waits for a command, before cancelling it.
	attention = 4 * time.Second
	// recovery is how long a fleet with no fault may take to obey again.
	recovery = 90 * time.Second
	// longestBout is how long faults, one after another, may keep it from obeying.
	longestBout = 5 * time.Minute
	// One drain in this many that succeed is followed by a power cut.
	drainsPerPowerOff = 25
)

// operate drains, undrains and moves until working ends. Any of that may fail
// while nodes do. What it may not do is cost a connection.
func (r *run) operate(ctx, working context.Context, operator int) error {
	random := rand.New(rand.NewPCG(r.Workload.Seed, uint64(operator+1)))
	all := r.lab.Role("gateway")
	for ; working.Err() == nil; sleep(working, 5*time.Millisecond) {
		g := pick(random, all)
		if !r.operated.try(g.Name) {
			continue
		}
		var err error
		if random.IntN(2) == 0 {
			r.move(ctx, g.Name, pick(random, without(names(all), g.Name)), 1+random.IntN(r.Connections/2+1))
		} else {
			err = r.service(ctx, g, random.IntN(drainsPerPowerOff) == 0)
		}
		r.operated.release(g.Name)
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) move(ctx context.Context, from, to string, count int) {
	ctx, cancel := context.WithTimeout(ctx, attention)
	defer cancel()
	r.note(func() { r.operations++ })
	_ = r.fleet.Move(ctx, from, to, count)
}

// service drains a gateway and brings it back. A power cut in between excuses no loss.
func (r *run) service(ctx context.Context, g lab.NodeStatus, powerCycle bool) (err error) {
	brief, cancel := context.WithTimeout(ctx, attention)
	defer cancel()
	_, failure := r.drain(brief, g.Name)
	if failure == nil && powerCycle && r.load.Now() > time.Duration(calm.To)*r.Workload.Round && r.broken.try(g.Name) {
		r.say("%s is drained, so its power is cut", g.Name)
		if err = errors.Join(r.checkRunning(ctx, []lab.NodeStatus{g}), r.powerOff(ctx, g)); err == nil {
			err = r.powerOn(ctx, g)
		}
		r.note(func() { r.powerOffs++ })
		r.broken.release(g.Name)
	}
	r.require(r.undrain(ctx, longestBout, g.Name), judge.AllOrNothing, "a gateway could not be undrained")
	return err
}

func (r *run) drain(ctx context.Context, gateway string) (fleet.Outcome, error) {
	r.note(func() { r.operations++ })
	return r.fleet.Drain(ctx, gateway, 0, nil)
}

func (r *run) undrain(ctx context.Context, within time.Duration, gateway string) error {
	return retry(ctx, within, func(ctx context.Context) error { return r.fleet.Undrain(ctx, gateway) })
}

// settle drains each gateway of the mended fleet. A drain ends only when the
// gateway has no bucket, straggler or handoff, so nothing was left half done.
// The last is powered off for good, which shows up any front that still needs it.
func (r *run) settle(ctx context.Context) error {
	r.say("all is mended; draining each gateway")
	all := r.lab.Role("gateway")
	for i, g := range all {
		err := retry(ctx, min(r.Patience, recovery), func(ctx context.Context) error { _, err := r.drain(ctx, g.Name); return err })
		r.require(err, judge.AllOrNothing, "a mended fleet could not be drained")
		if err == nil && i == len(all)-1 {
			r.note(func() { r.powerOffs++ })
			return errors.Join(r.checkRunning(ctx, r.lab.Nodes), r.powerOff(ctx, g))
		}
		r.require(r.undrain(ctx, recovery, g.Name), judge.AllOrNothing, "a gateway could not be undrained")
	}
	return r.checkRunning(ctx, r.lab.Nodes)
}

// require logs a violation if there is an error.
func (r *run) require(err error, promise judge.Promise, what string) {
	r.note(func() { r.violations.Require(err == nil, promise, "%s: %v", what, err) })
}

// retry returns the last error that was not its own timeout's doing.
func retry(ctx context.Context, timeout time.Duration, try func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; ctx.Err() == nil || err == nil; sleep(ctx, 10*time.Millisecond) {
		if latest := try(ctx); latest == nil {
			return nil
		} else if err == nil || ctx.Err() == nil {
			err = latest
		}
	}
	return err
}
