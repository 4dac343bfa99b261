package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/roll/hook"
)

// A turn takes one host out, and brings it back. It may begin at any step.
type turn struct {
	*roll
	name string
	fleet.Turn
	kept  bool // another party has ordered its drain too
	upset bool // something else may have told the host to reboot: an earlier hook, or whatever withdrew its front or ended a drain

	hookEnded time.Time // zero if an earlier roll ran it
}

// errStopped is what becomes of a turn whose hook had not begun when the roll stopped.
var errStopped = errors.New("the roll stopped")

func (t *turn) take(ctx context.Context) error {
	if t.Step != "" {
		_ = t.learnAddrs(ctx, t.name) // a turn that is resumed finds it drained, and so not surveyed. It may be off
	}
	if t.Step != fleet.Returning {
		if err := t.empty(); err != nil {
			return t.giveBack(ctx, err)
		}
		if err := t.patch(ctx); err != nil {
			return err
		}
	}
	if t.say("waiting for it to be healthy"); t.MayReboot {
		t.say("its hook may have come after a reboot, so it is given up to %v to reboot once more", shutdownTime)
	}
	if err := t.awaitHealth(ctx); err != nil {
		return err
	}
	if err := t.record.lift(ctx, t.name); err != nil {
		return err
	}
	if err := t.undrain(ctx); err != nil {
		return err
	}
	return t.record.setTurn(ctx, t.name, fleet.Turn{Step: fleet.Patched})
}

// undrain lifts the roll's order. That is unknown if the hook has replaced the disk, and a shutdown that is over needs its own no more.
func (t *turn) undrain(ctx context.Context) error {
	own := fleet.Orders{fleet.ByRoll, fleet.ByUnknown, fleet.ByLastShutdown}
	if t.Ordered {
		own = own.Without(fleet.ByUnknown)
	}
	left, err := t.fleet.Lift(ctx, t.name, own...)
	if reason.Of(err) == reason.LockedOut { // the store has just lost the record, and this waits until that is back
		if err = t.record.lift(ctx, t.name); err == nil {
			left, err = t.fleet.Lift(ctx, t.name, own...)
		}
	}
	if t.kept = len(left) > 0; t.kept {
		t.say("it stays drained for %v", left)
	}
	return err
}

// serving returns those words, if they are true.
func (t *turn) serving(words string) string {
	if t.kept {
		return ""
	}
	return words
}

func (t *turn) say(format string, args ...any) { t.Say(t.name + ": " + fmt.Sprintf(format, args...)) }

// empty drains the gateway, unless the roll stops first.
func (t *turn) empty() error {
	ctx, targets := t.running, t.Targets
	defer func() { t.emptied(t.name, targets) }()
	boot, ports, err := t.identify(ctx)
	if err != nil && t.Step == fleet.Patching {
		return t.stopped(t.checkMajority(ctx)) // the last hook may have left it off, and the store knows whether that is safe
	} else if err != nil {
		return t.stopped(err)
	}
	if t.Step == "" {
		front, isFront := t.members.Load().FrontNamed(t.name)
		t.upset = isFront && front.Mode != fleet.Serving // a shutdown begins with that
		t.Step, t.Ports = fleet.Emptying, ports
		if err := t.record.setTurn(ctx, t.name, t.Turn); err != nil {
			return t.stopped(err)
		}
	}
	if err := t.drain(ctx); err != nil {
		return t.stopped(err)
	}
	last, _, _ := t.identify(ctx) // it may have crashed and booted in the drain
	t.Boot = cmp.Or(last, boot)
	return t.stopped(t.checkMajority(ctx))
}

// identify asks the host which boot this is, and which ports it serves.
func (t *turn) identify(ctx context.Context) (boot string, ports []uint16, err error) {
	if t.OnlyFront {
		s, err := t.askFront(ctx, t.name)
		return s.GetBoot(), nil, err
	}
	s, err := t.ask(ctx, t.name)
	return s.GetBoot(), s.ports(), err
}

func (t *turn) stopped(err error) error {
	if t.running.Err() != nil {
		return errStopped
	}
	return err
}

// drain tries the planned targets, and then any, unless that could harm a client or overrule an operator.
func (t *turn) drain(ctx context.Context) error {
	t.say("draining%s", describeTargets(t.Targets))
	begun, o := time.Now(), admin.DrainOptions{Within: t.Within, To: t.Targets, Evict: t.Evict}
	if t.Deadline > 0 {
		o.Deadline = begun.Add(t.Deadline)
	}
	err := t.drainTo(ctx, o)
	limit := cmp.Or(t.Within, admin.JustUnder(t.Deadline))
	left := limit - time.Since(begun)
	if err == nil || !admin.MayRepeat(err) || ctx.Err() != nil || t.OnlyFront || limit > 0 && left <= 0 {
		return err
	}
	if o.To = nil; t.Within > 0 {
		o.Within = left
	}
	t.upset, o.FirstTry = true, begun
	t.say("trying any target, since the drain failed: %v", err)
	return t.drainTo(ctx, o)
}

func (t *turn) drainTo(ctx context.Context, o admin.DrainOptions) error {
	var last admin.Progress
	o.By = fleet.ByRoll
	err := t.fleet.DrainHost(ctx, t.name, o, func(p admin.Progress) { last = p })
	t.do(func() {
		t.result.Moved, t.result.Aborted, t.result.Evicted = t.result.Moved+last.Moved, t.result.Aborted+last.Aborted, t.result.Evicted+last.Evicted
		t.result.Handshakes += last.Handshakes
	})
	if err == nil {
		t.say("drained; %d connections moved in %.1f s", last.Moved, last.Seconds)
	}
	return err
}

// giveBack returns a gateway to service, unless a hook has ever touched it.
func (t *turn) giveBack(ctx context.Context, why error) error {
	if !errors.Is(why, errStopped) {
		t.stop(fmt.Errorf("%s failed", t.name)) // now, for an undrain can take long
	}
	if t.Step != fleet.Emptying {
		return why
	}
	err := t.undrain(ctx)
	if err == nil {
		t.say("%sunpatched", t.serving("serving again, "))
		err = t.record.setTurn(ctx, t.name, fleet.Turn{})
	}
	if err != nil {
		t.say("it may still be draining: %v", err)
	}
	return why
}

func (t *turn) patch(ctx context.Context) error {
	t.upset = t.upset || t.Step == fleet.Patching
	t.Step, t.Targets = fleet.Patching, nil
	roles, _ := admin.RolesOf(*t.members.Load(), t.name)
	host, _ := t.fleet.Describe(ctx, roles) // the last hook may have left it off
	t.Ordered = t.Ordered || host.Orders.Has(fleet.ByOperator)
	earlier := t.CutShort
	t.CutShort = t.Boot // now, for this roll may be killed
	g, err := t.record.lockOut(ctx, t.name, t.Turn)
	if err != nil {
		return fmt.Errorf("its hook was not run: %w", err)
	}
	t.Incarnation = g.Incarnation
	t.say("running the hook")
	if err = t.runHook(ctx); !errors.Is(err, hook.ErrCutShort) {
		t.CutShort = earlier
	}
	if err != nil {
		if t.CutShort != t.Boot && ctx.Err() == nil {
			t.note(ctx)
		}
		return fmt.Errorf("its hook failed, and it stays drained: %w", err)
	}
	if t.hookEnded = time.Now(); t.upset && t.Reboots {
		// That reboot may have come first, and the hook have reached the new boot.
		boot, _, _ := t.identify(ctx)
		t.MayReboot = boot == "" || boot != t.Boot
	}
	t.Step = fleet.Returning
	return t.record.setTurn(ctx, t.name, t.Turn)
}

// note records what it can of a turn that has failed, and holds up no stop for long.
func (t *turn) note(ctx context.Context) {
	t.stop(fmt.Errorf("%s failed", t.name))
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	_ = t.record.setTurn(ctx, t.name, t.Turn) // or the next roll takes that hook to have been cut short
}

func (t *turn) runHook(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, t.HookTimeout, fmt.Errorf("it took more than %v", t.HookTimeout))
	defer cancel()
	addr := addrOf(t.members.Load(), t.name).String()
	return hook.Hook{
		Command: t.Hook, Env: []string{"RELAY_HOST=" + t.name, "RELAY_HOST_ADDR=" + addr, "RELAY_GATEWAY=" + t.name, "RELAY_GATEWAY_ADDR=" + addr},
		Say: func(line string) { t.say("| %s", line) }, Permit: t.record.permitted,
	}.Run(ctx)
}

func describeTargets(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return " to " + admin.Abridge(names)
}
