package chaos

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/machine"
)

// drainBeside empties a gateway, makes it sick, and drains all the connections of the fleet beside it, once.
// The judge is told of no outage, so any client that the sick one refuses or keeps waiting is a violation.
func drainBeside(sicken strike) strike {
	return func(ctx context.Context, r *run, f fault, target lab.NodeStatus) (mend, error) {
		all := names(r.lab.Role(gateway))
		r.operated.take(ctx, all...)
		defer r.operated.release(all...)
		source, mended := r.sourceFor(target.Name), func() error { return nil }
		if !r.gatherOn(ctx, source) {
			return mended, ctx.Err()
		}
		cure, err := sicken(ctx, r, f, target)
		if err != nil {
			return nil, err
		}
		if r.undrainAll(ctx) {
			outcome, err := r.drain(ctx, source)
			r.say("the drain of %s, beside the sick %s: %+v", source, target.Name, outcome)
			r.require(err, judge.AllOrNothing, "a drain did not go round a "+f.name)
			r.require(r.hasNoBucket(ctx, target), judge.AllOrNothing, "a "+f.name+" was given new clients")
		}
		err = cure()
		r.undrainAll(ctx)
		return mended, err
	}
}

func (r *run) hasNoBucket(ctx context.Context, g lab.NodeStatus) error {
	gateways, err := r.fleet.Gateways(ctx)
	for _, found := range gateways {
		if found.Name == g.Name && found.Buckets > 0 {
			return fmt.Errorf("%s has %d buckets", g.Name, found.Buckets)
		}
	}
	return err
}

func (r *run) workers(ctx context.Context, gateway string, roles ...string) (pids []int, err error) {
	status, err := r.fleet.Status(ctx)
	for _, role := range roles {
		pids = append(pids, inRole(status.Node(gateway).Processes, role)...)
	}
	return pids, err
}

func inRole(processes []machine.Process, role string) (pids []int) {
	for _, p := range processes {
		if p.Role == role {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func signal(sig syscall.Signal, pids []int) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, syscall.Kill(pid, sig))
	}
	return err
}

func hangWorkers(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	pids, err := r.workers(ctx, n.Name, "echo", "tidewater", edgeRole)
	return func() error { return signal(syscall.SIGCONT, pids) }, errors.Join(err, signal(syscall.SIGSTOP, pids))
}

func killWorkers(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	pids, err := r.workers(ctx, n.Name, "echo", "tidewater", edgeRole)
	return r.later(ctx, "restart-workers", n.Name), errors.Join(err, signal(syscall.SIGKILL, pids))
}
