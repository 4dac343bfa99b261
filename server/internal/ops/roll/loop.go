package roll

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/rollplan"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

const (
	// resurveyInterval is how often gateways that did not answer are asked again.
	resurveyInterval = 2 * time.Second
	// idlePatience is how long a roll that can start nothing waits for that to change.
	idlePatience = 3 * time.Second
)

// loop starts turns until there are no more, and waits for them.
func (r *roll) loop(ctx context.Context) {
	tick := time.NewTicker(resurveyInterval)
	defer tick.Stop()
	surveying := false // not the loop's own, of which each round would have a copy
	for {
		r.updatePlan()
		r.startTurns(ctx)
		serving, absent := r.plan.Waiting()
		over := r.running.Err() != nil || len(serving)+len(absent) == 0 || len(r.out) == 0 && time.Since(r.lastTurn) > idlePatience
		if over && len(r.out) == 0 && !surveying {
			return
		}
		select {
		case f := <-r.inbox:
			f()
		case <-r.changed:
		case <-tick.C:
			if names := r.unconfirmed(); len(names) > 0 && !surveying && !over {
				surveying = true
				go func() {
					r.survey(r.running, names)
					r.do(func() { surveying = false })
				}()
			}
		}
	}
}

// do has the loop run f.
func (r *roll) do(f func()) { r.inbox <- f }

// resume takes up the turns that the last roll had begun. A host that is in service again waits until the plan can spare it.
func (r *roll) resume(ctx context.Context, turns map[string]fleet.Turn) {
	r.updatePlan()
	for _, name := range slices.Sorted(maps.Keys(turns)) {
		if t := turns[name]; t.Step == fleet.Returning || t.Step != fleet.Patched && !r.inService(name) {
			r.plan.Resume(rollplan.Turn{Gateway: name, Targets: t.Targets})
			r.start(ctx, name, t)
		} else if t.Step != fleet.Patched {
			r.plan.Again(name)
		}
	}
}

func (r *roll) inService(name string) bool {
	roles, _ := admin.RolesOf(*r.members.Load(), name)
	return roles.Mode == fleet.Serving
}

func (r *roll) startTurns(ctx context.Context) {
	for r.running.Err() == nil {
		next, ok := r.plan.Next()
		if !ok {
			return
		}
		roles, _ := admin.RolesOf(*r.members.Load(), next.Gateway)
		t := r.record.snapshot().Turns[next.Gateway] // an earlier hook may have touched it
		t.Targets, t.Front, t.OnlyFront = next.Targets, roles.Front, !roles.Gateway
		r.start(ctx, next.Gateway, t)
	}
}

func (r *roll) start(ctx context.Context, name string, from fleet.Turn) {
	r.out[name] = true
	go func() {
		t := &turn{roll: r, name: name, Turn: from}
		err := t.take(ctx)
		if err == nil && !t.kept {
			r.awaitMembers(ctx, name)
			r.survey(ctx, []string{name})
		}
		r.do(func() { r.finish(t, err) })
	}()
}

// awaitMembers waits for the watch to show an undrain, so that the next turn has that target.
func (r *roll) awaitMembers(ctx context.Context, name string) {
	for begun := time.Now(); time.Since(begun) < askTimeout && sleep(ctx, 5*time.Millisecond) == nil; {
		g, isGateway := r.members.Load().Named(name)
		if f, isFront := r.members.Load().FrontNamed(name); (!isGateway || g.TakesBuckets()) && (!isFront || f.Mode == fleet.Serving) {
			return
		}
	}
}

// emptied frees a drain's targets for the next, once their new loads are known.
func (r *roll) emptied(name string, targets []string) {
	r.survey(r.running, targets)
	r.do(func() {
		r.seen[name] = observation{}
		r.plan.Emptied(name)
	})
}

func (r *roll) finish(t *turn, err error) {
	name := t.name
	delete(r.out, name)
	r.lastTurn = time.Now()
	r.plan.Returned(name)
	if err == nil {
		r.patched++
		r.Say(fmt.Sprintf("%s: patched%s (%d of %d)", name, t.serving(" and serving"), r.patched, r.total))
	} else if !errors.Is(err, errStopped) {
		r.stop(fmt.Errorf("%s failed", name))
		r.result.Failed[name] = err.Error()
		r.Say(fmt.Sprintf("%s: %v", name, err))
	}
}
