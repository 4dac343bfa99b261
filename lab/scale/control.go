package scale

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab/fleet"
)

// The control has the roll's clients and as many boots, but no handoff. As many
// gateways as a roll takes out at once are drained before any client connects,
// and only those are rebooted, over and over.

// emptySpares drains the gateways that the control will reboot.
func (r *run) emptySpares(ctx context.Context) error {
	for _, node := range r.lab.Role("gateway")[:r.Parallel] {
		r.spares = append(r.spares, node.Name)
	}
	for _, name := range r.spares {
		if _, err := r.fleet.Drain(ctx, name, 0, nil); err != nil {
			return err
		}
	}
	return nil
}

// rebootSpares stands in for the roll. A connection that reached a spare is lost, which fails the run.
func (r *run) rebootSpares(ctx context.Context) (fleet.Roll, error) {
	began := time.Now()
	var roll fleet.Roll
	for left := r.Fleet.Gateways; left > 0; left -= r.Parallel {
		wave := r.spares[:min(left, r.Parallel)]
		var boots errgroup.Group
		for _, name := range wave {
			boots.Go(func() error { return r.reboot(ctx, name) })
		}
		if err := boots.Wait(); err != nil {
			return roll, err
		}
		roll.Patched = append(roll.Patched, wave...)
	}
	roll.Seconds = time.Since(began).Seconds()
	return roll, nil
}

func (r *run) reboot(ctx context.Context, name string) error {
	err := r.fleet.Fault(ctx, "kill", name)
	sleep(ctx, r.Off)
	return errors.Join(err, r.fleet.Fault(ctx, "restart", name))
}
