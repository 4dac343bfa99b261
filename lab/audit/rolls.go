package main

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// rolls patches a healthy fleet three times: in turn, in parallel, and with a hook that returns before the reboot.
func rolls(r *round) {
	_, total := r.status()
	o := r.roll("", r.reboot)
	r.completed(o, 1, gateways...)
	r.expect("R4", 2*o.Moved <= 3*total, "a roll of %d connections moved %d", total, o.Moved)
	r.add(&r.record.calm, o.span)
	r.rebalance()

	o = r.roll("--parallel 3", r.reboot)
	r.completed(o, 2, gateways...) // the reserve is half
	r.add(&r.record.calm, o.span)
	r.rebalance()

	r.startFlood()
	var reboots sync.WaitGroup
	o = r.roll("--parallel 2 --reboots --healthy-for 2s --except gw3", func(ctx context.Context, g string) bool {
		reboots.Go(func() { time.Sleep(4 * sec); r.reboot(ctx, g) })
		return true
	})
	reboots.Wait()
	r.completed(o, 2, "gw1", "gw2", "gw4")
}

// completed checks a roll that nothing upset.
func (r *round) completed(o rolled, atOnce int, want ...string) {
	slices.Sort(o.Patched)
	r.expect("R2", o.exit == 0 && slices.Equal(o.hooked(), want) && slices.Equal(o.Patched, want),
		"a roll of %v exited %d at %v, ran the hooks of %v, and claims %v", want, o.exit, o.to, o.hooked(), o.Patched)
	r.expect("R3", o.mostAtOnce() <= atOnce, "%d gateways were out at once, not %d: %v", o.mostAtOnce(), atOnce, o.hooks)
	r.expectStates("R2", "serving", gateways...)
}

// roller returns a function that runs or resumes a roll. One that ends must have been through every gateway.
func (r *round) roller(flags string, atOnce int, h hook) (attempt func() (ended bool)) {
	var hooked []string
	return func() bool {
		o := r.roll(flags, h)
		r.expect("C1", o.exit == 0 || o.exit == 1, "a roll exited %d at %v", o.exit, o.to)
		r.expect("R3", o.mostAtOnce() <= atOnce, "%d gateways were out at once, not %d: %v", o.mostAtOnce(), atOnce, o.hooks)
		if hooked = append(hooked, o.hooked()...); o.exit == 0 {
			slices.Sort(hooked)
			r.expect("R2", slices.Equal(slices.Compact(hooked), gateways), "a roll ended at %v, with only the hooks of %v", o.to, hooked)
			hooked = nil
		}
		return o.exit == 0
	}
}

// rollUnder is the script that rolls the fleet again and again, while each outage strikes twice.
func rollUnder(outages ...outage) func(*round) {
	return func(r *round) {
		roll := r.roller("--parallel 2 --within 4s --lock-timeout 10s", 2, r.reboot)
		var repaired atomic.Bool
		var rolling sync.WaitGroup
		rolling.Go(func() {
			for !repaired.Load() {
				if roll() {
					r.operate("", "rebalance") // or the next would begin with empty gateways
				}
				time.Sleep(sec / 2)
			}
		})
		for _, i := range r.rand.Perm(2 * len(outages)) {
			time.Sleep(upTo(r.rand, 2*sec))
			r.sufferWhileOn(outages[i%len(outages)])
		}
		repaired.Store(true)
		rolling.Wait()
		// A wiped store forgets a stopped roll, and the next does not take up the gateways that it left drained.
		if slices.ContainsFunc(outages, func(o outage) bool { return strings.Contains(o.repair, "--wipe") }) && !roll() {
			for _, g := range gateways {
				r.undrain(g)
			}
		}
		r.persist("R5", "roll", roll)
		r.expectStates("R2", "serving", gateways...)
	}
}

// sufferWhileOn keeps an outage and a reboot of the same gateway apart, since the lab cannot do both.
func (r *round) sufferWhileOn(o outage) {
	power := r.power(strings.Fields(o.fault)[1])
	power.Lock()
	defer power.Unlock()
	r.suffer(o)
}

// rollStops takes one roll through a failed hook, SIGKILL and Ctrl-C to its end.
func rollStops(r *round) {
	const flags = "--lock-timeout 10s"
	failed := r.roll(flags, func(_ context.Context, g string) bool {
		r.expect("R6", r.relay("undrain "+g).exit == 1, "%s was undrained during its hook", g)
		r.expect("R6", r.relay("roll --only gateways --exec false --resume "+flags).exit == 1, "a second roll did not exit 1")
		return false
	})
	r.expect("R5", failed.exit == 1 && len(failed.hooks) == 1, "after a failed hook, the roll exited %d, having run %v", failed.exit, failed.hooked())
	r.expectStates("R5", "drained", failed.hooked()...)

	ctx, kill := context.WithCancel(context.Background())
	r.rollUntil(ctx, os.Kill, flags, func(alive context.Context, g string) bool {
		kill()
		r.expect("R7", !sleep(alive, 2*sec), "the hook of %s outlived its roll by 2 s", g)
		return false
	})
	kill()

	ctx, interrupt := context.WithCancel(context.Background())
	defer interrupt()
	stopped := r.rollUntil(ctx, os.Interrupt, flags, func(alive context.Context, g string) bool {
		interrupt()
		r.expect("R7", sleep(alive, sec), "one Ctrl-C ended the hook of %s", g)
		return r.reboot(alive, g)
	})
	r.expect("R5", stopped.exit == 1 && len(stopped.hooks) == 1, "after Ctrl-C, the roll exited %d, having run %v", stopped.exit, stopped.hooked())
	r.expectStates("R5", "serving", gateways...)

	rest := r.roll(flags, r.reboot)
	all := slices.Sorted(slices.Values(append(rest.hooked(), stopped.hooked()...)))
	r.expect("R5", rest.exit == 0 && slices.Equal(all, gateways), "resumed, the roll exited %d, and %v were rebooted in all", rest.exit, all)
}

// rollDeath cuts the power of the first gateway to be patched, while the second drains into it.
func rollDeath(r *round) {
	var first sync.Once
	var death sync.WaitGroup
	var victim string
	roll := r.roller("--within 8s --reserve 1", 1, func(ctx context.Context, g string) bool {
		defer first.Do(func() {
			victim = g
			death.Go(func() { time.Sleep(2*sec + upTo(r.rand, sec)); r.lose(g, "kill") })
		})
		return r.reboot(ctx, g)
	})
	ended := roll()
	death.Wait()
	if r.expect("R2", victim != "", "the roll ran no hook"); victim != "" {
		r.mourn(victim)
		r.persist("R5", "roll", func() bool { return ended || roll() })
	}
}
