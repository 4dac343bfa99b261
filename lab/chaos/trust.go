package chaos

import (
	"context"
	"slices"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
)

// rekey lets other faults, or the operator's impatience, stop the change at any step. Half the time its victim has no daemon.
func rekey(ctx context.Context, r *run, f fault, n lab.NodeStatus) (mend, error) {
	try := func() {
		brief, cancel := context.WithTimeout(ctx, attention)
		defer cancel()
		_ = r.fleet.Rekey(brief)
	}
	if f.variant%2 == 0 {
		try()
		return func() error { return nil }, nil
	}
	tried := make(chan struct{})
	go func() { defer close(tried); try() }()
	sleep(ctx, f.time/20)
	restart, err := killDaemon(ctx, r, f, n)
	return func() error { <-tried; return restart() }, err
}

// removeGateway cuts a gateway's power, removes it, and has its host join again with a new certificate.
func removeGateway(ctx context.Context, r *run, f fault, g lab.NodeStatus) (mend, error) {
	boot, err := declareDead(ctx, r, f, g)
	if err != nil {
		return nil, err
	}
	err = retry(ctx, longestBout, func(context.Context) error {
		_ = r.fleet.Dead(ctx, g.Name)
		failure := r.fleet.Remove(ctx, g.Name)
		if left, err := r.fleet.Gateways(ctx); err == nil && !slices.ContainsFunc(left, func(o fleet.Gateway) bool { return o.Name == g.Name }) {
			return nil // though another fault may have held up the new key
		}
		return failure
	})
	if err == nil {
		err = r.fleet.Fault(ctx, "renew-cert", g.Name)
	}
	return boot, err
}
