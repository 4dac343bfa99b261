package drain

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// frontsPatience is time enough for a front that has just failed to be missed.
const frontsPatience = 6 * time.Second

// A DryRunReport is what a drain would do, and what would hold it up.
type DryRunReport struct {
	Connections, Buckets int
	Targets              []string
	PassedOver           []string // why other gateways would get nothing, if there are Targets
	Blockers             []Blocker
}

// An Inventory is what a drain would meet on its own gateway.
type Inventory struct {
	handoff.Inventory
	Absent, Unaccepted, Unclosed []string               // as in State
	Passing                      []steering.Flow        // as in [handoff.Node.Passing]
	Delivering                   map[steering.Flow]bool // as in [handoff.Inquiry]
	OpenPorts                    []uint16               // whose servers do not use Relay
	Fence                        error                  // why the gate cannot fence, if so
	Unknown                      error                  // why the kernel's sockets could not be examined, if so
}

// A Blocker is one reason why a drain would not finish.
type Blocker struct{ What, Remedy string }

func (f *DryRunReport) block(remedy, format string, args ...any) {
	f.Blockers = append(f.Blockers, Blocker{fmt.Sprintf(format, args...), remedy})
}

// DryRun lists everything that is known to stand in the way of a drain. No connection
// has a state until it is handed off, so it cannot foresee that one will be refused.
func (d *Drainer) DryRun(ctx context.Context, to []string) DryRunReport {
	op, inventory, s := &Operation{gateway: d.gateway, to: to, isDry: true}, watch(ctx, d.gateway.Inventories(ctx)), d.gateway.State()
	f := DryRunReport{Connections: s.Connections, Buckets: s.Buckets}
	f.checkConnections(inventory)
	f.checkHost(inventory)
	if s.Unheard > 0 {
		f.block(waitingForPeers(s).Text, "%d handoffs are waiting for a gateway that is unheard", s.Unheard)
	}

	others, err := d.gateway.Others(ctx)
	if err != nil {
		f.block("check that this gateway can reach a majority of the stores", "%v", err)
		return f
	}
	if s.Buckets > 0 {
		f.checkTargets(ctx, op, others, inventory.Inventory)
	}
	ctx, cancel := context.WithTimeout(ctx, frontsPatience)
	defer cancel()
	if err := d.gateway.AwaitFronts(ctx); err != nil {
		f.block("see 'relay status'; start the daemon of each such front, or drain it, or power it off", "%v", err)
	}
	return f
}

// longestDryRun ends the watch over requests that go on ending, one after another.
const longestDryRun = 2 * time.Minute

// longestPassing outlasts the time that one socket is given. A flow that passes for longer is being used again and again.
const longestPassing = 6 * time.Second

// watch returns what has been in the way all along, since on a busy gateway something always is for a moment.
// It gives requests as long as a drain would, unless something else is in the way too.
func watch(ctx context.Context, look func() Inventory) Inventory {
	var lasting map[steering.Flow]handoff.Obstacle
	var passing map[steering.Flow]bool // all along, so nobody knows yet whether they are stuck
	graceFrom := time.Now()
	for begun, requests := time.Now(), newWatchdog(); ; sleep(ctx, 200*time.Millisecond) {
		inv, long := look(), 0
		for flow, o := range inv.Obstacles {
			if passing[flow] && o.Why == handoff.Unattended {
				graceFrom = time.Now()
			} else if _, was := lasting[flow]; !was && lasting != nil {
				delete(inv.Obstacles, flow)
			} else if o.Why.Code == reason.Busy && !o.Tried {
				long++
			}
		}
		if len(inv.Absent) == 0 { // or it has yet to name its own
			lasting = inv.Obstacles
		}
		if passing = stillAmong(passing, inv.Passing); len(passing) > 0 && time.Since(begun) < longestPassing && ctx.Err() == nil {
			continue
		}
		patience := longestDryRun
		if len(inv.Obstacles)+len(inv.Absent)+len(inv.Unaccepted)+len(inv.Unclosed) > long {
			patience = graceFrom.Sub(begun) + stationaryGrace
		} else if long == 0 || requests.stalled(long) {
			return inv
		}
		if time.Since(begun) > patience || ctx.Err() != nil {
			return inv
		}
	}
}

// stillAmong returns the flows that were there before, or all of them the first time.
func stillAmong(before map[steering.Flow]bool, flows []steering.Flow) map[steering.Flow]bool {
	still := map[steering.Flow]bool{}
	for _, f := range flows {
		if before == nil || before[f] {
			still[f] = true
		}
	}
	return still
}

func (f *DryRunReport) checkHost(inv Inventory) {
	for _, worker := range inv.Absent {
		f.block("resume it, or end it", "worker %s does not answer the agent", worker)
	}
	for _, queue := range inv.Unaccepted {
		f.block(remedyForUnaccepted, "%s", queue)
	}
	for _, sockets := range inv.Unclosed {
		f.block(remedyForUnclosed, "%s", sockets)
	}
	if inv.Fence != nil {
		f.block("run 'relay doctor' on the gateway", "its gate cannot fence: %v", inv.Fence)
	}
	if inv.Unknown != nil {
		f.block("try again", "its sockets could not be examined: %v", inv.Unknown)
	}
}

func (f *DryRunReport) checkConnections(inv Inventory) {
	unattended, immovable, stuck := map[uint16]int{}, map[reason.Reason]int{}, map[reason.Reason]int{}
	for flow, o := range inv.Obstacles {
		switch {
		case o.Why == handoff.Unattended:
			unattended[flow.Service.Port()]++
			f.Connections++
		case o.Tried:
			stuck[o.Why]++
		default:
			immovable[o.Why]++
		}
	}
	for _, port := range slices.Sorted(maps.Keys(unattended)) {
		f.block("they cannot move; wait for them to close, or for their worker to link to the agent again, or stop the server if that is an open port",
			"no worker answers for %d sockets on port %d", unattended[port], port)
	}
	for _, why := range sorted(immovable) {
		f.block(remedyFor(why), "%d connections cannot move: %s", immovable[why], why)
	}
	for _, why := range sorted(stuck) {
		f.block("put that right, or have the application close them", "%d connections did not move last time: %s", stuck[why], why)
	}
}

func (f *DryRunReport) checkTargets(ctx context.Context, op *Operation, others []fleet.Gateway, inv handoff.Inventory) {
	found := op.ask(ctx, others)
	best, rest := op.record.Choose(found.targets)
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
	for _, why := range found.passedOver(rest) {
		f.PassedOver = append(f.PassedOver, why.Text)
	}
	for _, port := range slices.Sorted(maps.Keys(inv.ByPort)) {
		if spare, served := room[port]; !served {
			f.block("start the application on a target", "no target has a worker for port %d, which has %d sockets", port, inv.ByPort[port])
		} else if spare < inv.ByPort[port] {
			f.block("run more workers on the targets, or use more targets", "port %d needs room for %d sockets, and the targets have room for %d", port, inv.ByPort[port], spare)
		}
	}
}
