package drain

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// frontsPatience is time enough for a front that has just failed to be missed.
const frontsPatience = 6 * time.Second

// A DryRunReport is what a drain would do, and what would hold it up.
type DryRunReport struct {
	Connections, Buckets int
	Targets              []string
	Blockers             []Blocker
}

// A Blocker is one reason why a drain would not finish.
type Blocker struct{ What, Remedy string }

func (f *DryRunReport) block(remedy, format string, args ...any) {
	f.Blockers = append(f.Blockers, Blocker{fmt.Sprintf(format, args...), remedy})
}

// DryRun lists everything that is known to stand in the way of a drain. It
// disturbs no connection, so it cannot foresee an application's refusal.
func (d *Drainer) DryRun(ctx context.Context, to []string) DryRunReport {
	op, s, inventory := &Operation{gateway: d.gateway, to: to}, d.gateway.State(), d.gateway.Inventory()
	f := DryRunReport{Connections: s.Connections, Buckets: s.Buckets}
	f.checkConnections(inventory)

	others, err := d.gateway.Others(ctx)
	if err != nil {
		f.block("check that this gateway can reach a majority of the stores", "%v", err)
		return f
	}
	if s.Buckets > 0 {
		f.checkTargets(ctx, op, others, inventory)
	}
	ctx, cancel := context.WithTimeout(ctx, frontsPatience)
	defer cancel()
	if err := d.gateway.AwaitFronts(ctx); err != nil {
		f.block("see 'relay status'; start the daemon of each such front, or drain it, or power it off", "%v", err)
	}
	return f
}

func (f *DryRunReport) checkConnections(inv handoff.Inventory) {
	if inv.Unattended > 0 {
		f.block("wait for them to close, or for their workers to link to the agent again", "no worker answers for %d sockets", inv.Unattended)
	}
	for _, why := range sorted(inv.Immovable) {
		f.block(remedyFor(why), "%d connections cannot move: %s", inv.Immovable[why], why)
	}
	for _, why := range sorted(inv.Stuck) {
		f.block("put that right, or have the application close them", "%d connections did not move last time: %s", inv.Stuck[why], why)
	}
}

func (f *DryRunReport) checkTargets(ctx context.Context, op *Operation, others []fleet.Gateway, inv handoff.Inventory) {
	found := op.ask(ctx, others)
	best, _ := op.record.Choose(found.targets)
	room, unfit, remedy := map[uint16]int{}, found.unfit, op.remedyForNowhere()
	for _, t := range found.targets {
		g := found.gateway(t)
		if t.Unfit {
			unfit, remedy = append(unfit, about(g, t.Trouble)), "start, resume or add workers on a target"
			continue
		}
		theirs, err := op.gateway.Room(ctx, g)
		if err != nil {
			unfit = append(unfit, about(g, err))
			continue
		}
		if slices.Contains(best, t) {
			f.Targets = append(f.Targets, g.Name)
		}
		for port, n := range theirs {
			room[port] += n
		}
	}
	slices.Sort(f.Targets)
	if len(f.Targets) == 0 && len(found.partial) > 0 {
		f.block(remedyForUnserved, "%v (%s)", errUnserved, summary(append(found.partial, unfit...)))
		return
	} else if len(f.Targets) == 0 {
		f.block(remedy, "%v", nowhere(append(unfit, found.notServing...)))
		return
	}
	for _, port := range slices.Sorted(maps.Keys(inv.ByPort)) {
		if spare, served := room[port]; !served {
			f.block("start the application on a target", "no target has a worker for port %d, which has %d connections", port, inv.ByPort[port])
		} else if spare < inv.ByPort[port] {
			f.block("run more workers on the targets, or use more targets", "port %d has %d connections, and the targets have room for %d", port, inv.ByPort[port], spare)
		}
	}
}
