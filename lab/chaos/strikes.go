package chaos

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// A strike breaks one node, and returns what mends it.
type strike func(context.Context, *run, fault, lab.NodeStatus) (mend, error)

type mend func() error

// later is a mend that is one of the lab's actions.
func (r *run) later(ctx context.Context, action ...string) mend {
	return func() error { return r.fleet.Fault(ctx, action...) }
}

// toggle is a fault that one action causes, with one of args if there are any, and another mends.
func toggle(cause, cure string, args ...string) strike {
	return func(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
		action := []string{cause, n.Name}
		if len(args) > 0 {
			action = append(action, args[f.variant%len(args)])
		}
		return r.later(ctx, cure, n.Name), r.fleet.Fault(ctx, action...)
	}
}

func reboot(flags ...string) strike {
	return func(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
		if n.Role == gateway {
			d, err := r.killGateway(ctx, f, n)
			return func() error { return r.bootGateway(ctx, d, n, flags...) }, err
		}
		return r.later(ctx, append([]string{"restart", n.Name}, flags...)...), r.fleet.Kill(ctx, n.Name)
	}
}

func jumpClock(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	action := []string{"clock-ahead", "clock-behind"}[f.variant%2]
	return toggle(action, "clock-right", "3s", "10m", "30m")(ctx, r, f, n)
}

// expireCertificate restarts the daemon, since a connection that is open outlives its certificate.
func expireCertificate(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	return r.later(ctx, "renew-cert", n.Name), errors.Join(r.fleet.Fault(ctx, "expire-cert", n.Name), r.fleet.Fault(ctx, "restart-agent", n.Name))
}

// queue leaves a gateway half the rate that its share of the load needs. Half the time, Relay's own traffic queues too.
func queue(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	bits := max(8*r.Workload.Rate*r.Connections/r.Fleet.Gateways/2, 500_000)
	lift := func() error { return r.fleet.Shape(ctx, n.Name) }
	return lift, r.fleet.Shape(ctx, n.Name, fmt.Sprintf("--rate=%dkbit", bits/1000), fmt.Sprint("--fifo=", f.variant%2 == 0))
}

func restartWorkers(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	return r.later(ctx, "restart-workers", n.Name), nil
}

// killWorker stops its victim first, to learn exactly which sockets are its own.
func killWorker(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	victim, err := r.process(ctx, n.Name, r.victimOf(f))
	if err != nil {
		return nil, err
	}
	d := &death{cause: f.name, gateway: n.Name, addr: n.Addrs[0], from: time.Now(), proven: time.Now()}
	if err := syscall.Kill(victim, syscall.SIGSTOP); err != nil {
		return nil, err
	}
	d.had, err = r.heldBy(n.Name, victim)
	err = errors.Join(err, syscall.Kill(victim, syscall.SIGKILL))
	d.struck = time.Now()
	r.surveyOthers(d)
	return func() error {
		err := r.fleet.Fault(ctx, "restart-workers", n.Name)
		d.until = time.Now()
		r.recordDeath(d)
		return err
	}, err
}

func (r *run) process(ctx context.Context, gateway, role string) (pid int, err error) {
	status, err := r.fleet.Status(ctx)
	for _, node := range status.Nodes {
		for _, p := range node.Processes {
			if node.Name == gateway && p.Role == role {
				return p.PID, nil
			}
		}
	}
	return 0, errors.Join(err, fmt.Errorf("found no %s on %s", role, gateway))
}
