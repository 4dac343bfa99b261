package chaos

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab"
)

func (r *run) killGateway(ctx context.Context, f fault, g lab.NodeStatus) (*death, error) {
	d, _, err := r.darken(ctx, f, g, cutOff)
	if err == nil {
		err = r.powerOff(ctx, g)
	}
	d.until = time.Now()
	r.surveyOthers(d)
	return d, err
}

func (r *run) bootGateway(ctx context.Context, d *death, g lab.NodeStatus, flags ...string) error {
	r.prove(d)
	err := r.powerOn(ctx, g, flags...)
	r.recordDeath(d)
	return err
}

// prove is called just before the fleet is given proof of a death. Nothing can have been
// reset yet, so a connection that another gateway has for its own by now has survived.
func (r *run) prove(d *death) {
	if time.Now().Before(d.proven) {
		r.surveyOthers(d)
		d.proven, d.early = time.Now(), true
	}
}

// declareDead gives an operator's word, if the fleet will take it before the reboot.
func declareDead(ctx context.Context, r *run, f fault, g lab.NodeStatus) (mend, error) {
	d, err := r.killGateway(ctx, f, g)
	sleep(ctx, 2*unnoticed)
	r.prove(d)
	_ = retry(ctx, attention, func(ctx context.Context) error { return r.fleet.Dead(ctx, g.Name) })
	return func() error { return r.bootGateway(ctx, d, g) }, err
}

func (r *run) powerOff(ctx context.Context, g lab.NodeStatus) error {
	r.note(func() { r.off[g.Name] = time.Now().Add(2 * longest) })
	err := r.fleet.Kill(ctx, g.Name)
	r.note(func() {
		for _, tap := range r.taps {
			if tap.Gateway() == g.Name {
				go tap.Stop()
			}
		}
	})
	return err
}

// powerOn keeps a gateway cut off until its new link is tapped, so that the
// capture misses nothing that a client could hear.
func (r *run) powerOn(ctx context.Context, g lab.NodeStatus, flags ...string) error {
	if err := r.cut(ctx, g.Name); err != nil {
		return err
	}
	defer r.note(func() { r.off[g.Name] = time.Now() })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.fleet.Fault(ctx, append([]string{"restart", g.Name}, flags...)...) })
	group.Go(func() error {
		if err := retry(ctx, time.Minute, func(context.Context) error { return r.tap(g) }); err != nil {
			return err
		}
		return r.heal(ctx, g.Name)
	})
	return group.Wait()
}
