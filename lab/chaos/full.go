package chaos

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge"
)

// fillers is a little more than a worker accepts, which is fifteen sixteenths of its descriptors.
var fillers = workerlink.DescriptorLimit()*15/16 + 10

// ifPossible leaves out full-target where a worker has more room than one address has ports.
func ifPossible(all []kind) []kind {
	const ports = 28_000
	return slices.DeleteFunc(all, func(k kind) bool { return k.name == "full-target" && fillers > ports })
}

// fillWorker leaves a gateway one echo worker, and fills that from the gateway's own
// host. Those connections never move, so it is full and still the lightest.
func fillWorker(ctx context.Context, r *run, _ fault, n lab.NodeStatus) (mend, error) {
	pids, err := r.workers(ctx, n.Name, "echo")
	if err != nil || len(pids) == 0 {
		return nil, errors.Join(err, errors.New("found no echo worker"))
	}
	var conns []*net.TCPConn
	err = errors.Join(signal(syscall.SIGKILL, pids[1:]), n.Enter(func() error {
		for range fillers {
			c, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: echoPort})
			if err != nil {
				return err
			}
			conns = append(conns, c)
		}
		return nil
	}))
	if err == nil && r.undrainAll(ctx) {
		r.require(retry(ctx, recovery, func(ctx context.Context) error { return r.isPassedOver(ctx, n.Name) }), judge.AllOrNothing, "a dry run chose a full target")
	}
	return func() error {
		for _, c := range conns {
			_ = c.SetLinger(0) // leaves no TIME_WAIT
			c.Close()
		}
		return r.fleet.Fault(ctx, "restart-workers", n.Name)
	}, err
}

// isPassedOver holds once the worker has accepted its fill, and told its agent.
func (r *run) isPassedOver(ctx context.Context, target string) error {
	targets, err := r.fleet.Targets(ctx, r.sourceFor(target))
	if len(targets) == 0 || slices.Contains(targets, target) {
		return errors.Join(err, errors.New(target+" is not passed over"))
	}
	return nil
}
