// Package agent is the daemon on each gateway. It wires the protocol in
// package handoff to the gate, the kernel, the workers, its peers and the
// store, and makes few decisions of its own.
//
//	workerServer ─┐                                 ┌─> gate       (perform.go)
//	server ───────┼─ mailbox ─> loop: Node.Step, ───┼─> sockets    (loans.go)
//	publisher ────┤             then its actions    ├─> workers    (worker.go)
//	drainGateway ─┘                                 ├─> sender     (peers.go)
//	                                                └─> publisher  (publisher.go)
//
// Two goroutines own state that has no lock, and nobody else has a pointer to it:
//
//   - the loop has the Node, the failover.Member, the workers' links and the borrowed sockets;
//   - the publisher has this gateway's records in the store.
//
// What they share is safe for concurrent use: memory, membership, loadMeter and
// the counters. The workerServer runs a goroutine for each worker, and the server
// one for each call from a peer or an operator.
//
// All I/O on the machine goes through the interfaces in host.go. Package
// agenttest has their twins in memory.
//
// Nothing that matters lives only here, so an agent may be killed at any time.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coreos/go-systemd/v22/activation"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/drain"
	"github.com/tidewater/relay/server/internal/daemon/memofile"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/internal/daemon/orders"
)

// Config is what an agent needs to know.
type Config struct {
	Name      string
	Zone      string
	Addr      netip.Addr
	Link      string
	PinDir    string
	Cgroup    string   // where cgroup v2 is mounted, or empty to leave it alone
	Socket    string   // for workers
	StateDir  string   // outlasts a boot
	OpenPorts []uint16 // at the VIPs, besides the workers'
	Workers   WorkerPolicy
	Backends  Backends
	MTU       int // as in [datapath.Config]
	Identity  *pki.Identity
	Store     *store.Store
	Log       *slog.Logger
	Monitor   *monitor.Monitor
	Leeway    time.Duration // as in [handoff.Config]
	ResetRate int           // as in [failover.NewResetter]; zero for the default
	Ready     func()        // called once the gateway has joined the fleet

	System func() orders.System // as in [orders.Node]
}

// Run runs an agent on this machine until ctx ends. The gate keeps working after it returns.
func Run(ctx context.Context, c Config) error {
	workerlink.GrowDescriptorTable()
	slackenTimers()
	if err := c.begin(); err != nil {
		return err
	}
	inherited := activation.Files(true)
	return RunOn(ctx, c, linux{c, keptHold(inherited), firewallSocket(inherited)})
}

// RunOn is Run on any Machine.
func RunOn(ctx context.Context, c Config, m Machine) error {
	metrics := newMetrics(c.Monitor)
	for {
		if err := live(ctx, c, m, metrics); !errors.Is(err, errNewIncarnation) && !errors.Is(err, store.ErrNewEgress) {
			return err
		}
	}
}

// live runs the agent for as long as its incarnation lasts.
func live(ctx context.Context, c Config, m Machine, metrics *metrics) error {
	memo, err := recall(ctx, c, m)
	if err != nil {
		return err
	}
	h, err := m.Open(memo.Layout)
	if err != nil {
		return err
	}
	defer h.Close()

	if !h.Gate.Retired() {
		if err = resume(ctx, c, h, memo); err == nil {
			err = serve(ctx, c, h, memo, metrics)
		}
	}
	switch {
	case h.Gate.Retired():
		_ = os.Remove(c.lifePath()) // the store may have lost the death; if the note stays, a front retires the gate again
		return reincarnate(h.Gate, h.Table, memo.Layout, c.Log)
	case errors.Is(err, context.Canceled):
		return nil
	}
	return err
}

// serve makes the agent's parts, and runs them until one fails.
func serve(ctx context.Context, c Config, h *Host, memo memo, metrics *metrics) error {
	group, ctx := errgroup.WithContext(ctx)
	self, layout := steering.Peer{Addr: c.Addr, Incarnation: h.Gate.Incarnation()}, memo.Layout
	outgoing := &outgoing{dialer: h.Dial}
	peers := wire.NewPool(c.Identity.Client, outgoing.dial)
	defer peers.Close()

	mail, counters := newMailbox(ctx), &counters{}
	errands := &errands{}
	defer waitBriefly(&errands.running)
	defer mail.abandonAll()
	file := memofile.At(filepath.Join(c.StateDir, "agent-memo.json"), c.Log)
	defer file.Close()
	memory := &memory{pins: copyPins(h), file: file, log: c.Log, memo: memo, outdated: make(chan struct{}, 2)}
	members := newMembership()
	var drainer *drain.Drainer
	admission := admission{members, h.Gate, c.Store, func() bool { return drainer.Hurried() }, func() bool { return drainer.Evicting() }}
	ops := socketOps{h.Repair, h.Descriptors, h.Gate, newTicketKey(layout.HashKey), errands, &users{}}
	load := &loadMeter{self: self, gate: h.Gate, mail: mail, log: c.Log}
	publisher := &publisher{
		name: c.Name, zone: c.Zone, self: self, buckets: layout.Buckets, store: c.Store, gate: h.Gate, ready: c.Ready,
		mail: mail, memory: memory, members: members, storing: metrics.storing, log: c.Log,
	}
	resetter := failover.NewResetter(cmp.Or(c.ResetRate, failover.DefaultResetRate))
	destroyer := newDestroyer(h.Table, c.Log)
	defer destroyer.finish()
	own := newOwnAddrs(h.Addrs)
	routes := copyRoutes(h, layout.Buckets, c.Log)
	defer routes.close()
	kept := recallKeptPorts(c, h.Unprivileged)
	defer waitBriefly(&kept.saving)
	loop := &loop{
		self: self, layout: layout, gate: routes, lease: h.Gate, table: h.Table, ops: ops, ports: h.Gate, notes: h.Gate, listedPorts: c.OpenPorts,
		member:    failover.NewMember(failover.Config{Name: c.Name, Self: self, Buckets: layout.Buckets}),
		destroyer: destroyer, searcher: newSearcher(layout, h.Egress),
		dialer:    dialer{egress: h.Egress, allowed: c.Backends, made: map[handoff.ID]*socket{}},
		sender:    newSender(peers, outgoing, mail, counters),
		admission: admission.current, publish: members.wake, rerouted: load.noteReroute,
		mail: mail, memory: memory, counters: counters, metrics: metrics, own: own, kept: kept, log: c.Log, loss: memo.Loss,
	}
	workers := &workerServer{policy: c.Workers, own: own, layout: layout, table: h.Table, ops: ops, mail: mail, counters: counters, log: c.Log}
	drainer = drain.New(ctx, drainGateway{
		self: self, gate: h.Gate,
		repair: h.Repair, memory: memory,
		fronts: frontBarrier{store: c.Store, ping: h.Ping, counters: h.Gate.Counters},
		name:   c.Name, store: c.Store, peers: peers, mail: mail, members: members, counters: counters,
	}, c.Log)
	balancer := &balancer{
		addr: c.Addr, buckets: layout.Buckets, load: load, peers: peers, drainer: drainer, members: members, counters: counters, log: c.Log,
	}
	neighbour := &neighbourCheck{name: c.Name, peers: peers, members: members}
	server := &server{
		neighbour: neighbour,
		self:      self, boot: h.Boot, layout: layout, gate: h.Gate, store: c.Store, drainer: drainer,
		mail: mail, members: members, memory: memory, counters: counters, log: c.Log,
	}

	host := orders.Open(filepath.Join(c.StateDir, "agent-orders.json"), orders.Node{
		Boot: h.Boot, System: c.System, Mode: func() fleet.Mode { return cmp.Or(members.mode(), memo.Mode) },
		Serve: func(ctx context.Context) error { return drainer.Undrain(ctx, wire.Caller(ctx)) },
	}, c.Log)
	publisher.oldDisk = host.Doubt

	if err := loop.recover(c.Leeway); err != nil {
		return fmt.Errorf("recover from the last agent: %w", err)
	}
	group.Go(loop.run)
	group.Go(func() error { return memory.awaitEgress(ctx) })
	publisher.see(failover.View{Generation: string(memo.Generation), Members: memo.Members, Age: memo.age()})
	group.Go(func() error { return publisher.run(ctx) })
	group.Go(func() error { return h.Gate.Maintain(ctx, c.Log) })
	group.Go(func() error { return workers.run(ctx, h.Workers) })
	group.Go(func() error { return serveFleet(ctx, h.Fleet, c.Identity, server, balancer, host) })
	for _, run := range []func(context.Context){
		h.Keep, loop.searcher.run, own.follow, memory.keepPinned, load.run, balancer.run, neighbour.run, publisher.followMembers, publisher.speakForHolders, publisher.speakForItself, publisher.offerWitnesses,
		reach{publisher.name, publisher.members, h.Ping, publisher.mail}.watch,
		func(ctx context.Context) { spareFromLapses(ctx, h, layout, c.Log) },
		func(ctx context.Context) { drainer.Lend(ctx, self, memory) },
		func(ctx context.Context) { admission.watch(ctx, mail, c.Log) },
		func(ctx context.Context) { c.Monitor.Watch(ctx, server.sample) },
		func(ctx context.Context) { publisher.resetWaiters(ctx, resetter) },
		func(ctx context.Context) { c.Store.AwaitName(ctx, c.Name, c.Addr); c.Store.StayPresent(ctx, c.Name) },
	} {
		group.Go(func() error { run(ctx); return nil })
	}
	return group.Wait()
}
