package chaos

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

// loseTarget cuts a target's power at the worst time, between a commit and its
// acknowledgement, and leaves it off. That same drain must succeed, with no reboot to help it.
func loseTarget(ctx context.Context, r *run, f fault, target lab.NodeStatus) (mend, error) {
	all := names(r.lab.Role(gateway))
	r.operated.take(ctx, all...)
	defer r.operated.release(all...)
	source, mended := r.sourceFor(target.Name), func() error { return nil }
	if !r.gatherOn(ctx, source) || !r.undrainAll(ctx) {
		return mended, ctx.Err()
	}
	agent, err := r.process(ctx, target.Name, "agent")
	if err != nil {
		return nil, err
	}
	draining, drained := context.WithCancel(ctx)
	go func() {
		defer drained()
		outcome, err := r.drain(ctx, source)
		r.say("the drain of %s, whose target stayed off: %+v", source, outcome)
		r.require(err, judge.AllOrNothing, "a drain did not survive a target that stayed off")
	}()
	err = r.stopAfterACommit(draining, r.lab.Node(source), target, agent)
	f.effect, f.strike = dark, func(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
		boot, err := reboot()(ctx, r, f, n)
		return func() error { <-draining.Done(); return boot() }, err
	}
	err = errors.Join(err, r.suffer(ctx, f))
	r.undrainAll(ctx)
	return mended, err
}

// stopAfterACommit lets a target's agent run in short steps, until it owes the source an acknowledgement or the drain is over.
func (r *run) stopAfterACommit(draining context.Context, source, target lab.NodeStatus, agent int) error {
	for ; draining.Err() == nil; time.Sleep(200 * time.Microsecond) {
		if err := syscall.Kill(agent, syscall.SIGSTOP); err != nil {
			return err
		}
		for owed := 0; ; owed++ { // long enough for one that is on its way to arrive
			sleep(draining, 2*time.Millisecond)
			if committed, _ := survey.HasCommittedTo(r.pinDir(source), target.Addrs[0]); !committed {
				break
			} else if owed == 20 {
				r.say("%s has yet to acknowledge a commit", target.Name)
				return nil
			}
		}
		if err := syscall.Kill(agent, syscall.SIGCONT); err != nil {
			return err
		}
	}
	return nil
}
