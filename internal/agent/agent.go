// Package agent is the daemon on each gateway. It wires the protocol in
// package handoff to the gate, the kernel, the workers, its peers and the
// store, and makes few decisions of its own.
//
//	workers ─┐                              ┌─> gate     (perform.go)
//	peers ───┼─> loop: Node.Step, actions ──┼─> sockets  (sockets.go)
//	keeper ──┤   (loop.go)                  ├─> workers  (workers.go)
//	drain ───┘                              ├─> peers    (peers.go)
//	                                        └─> store    (keeper.go)
//
// Nothing that matters lives only here, so an agent may be killed at any time.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidewater/relay/internal/datapath"
	"github.com/tidewater/relay/internal/drain"
	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/monitor"
	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/sockdiag"
	"github.com/tidewater/relay/internal/steering"
	"github.com/tidewater/relay/internal/store"
	"github.com/tidewater/relay/internal/wire"
	"github.com/tidewater/relay/internal/workerlink"
)

// Config is what an agent needs to know.
type Config struct {
	Name     string
	Addr     netip.Addr
	Link     string
	PinDir   string
	Socket   string // for workers
	Identity *pki.Identity
	Store    *store.Store
	Log      *slog.Logger
	Monitor  *monitor.Monitor
	Ready    func() error // called once the gateway has joined the fleet
}

type agent struct {
	Config
	layout    steering.Layout
	self      steering.Peer
	namespace uint64 // the cookie of its network namespace
	memory    memory

	gate   *datapath.Gate
	kernel *sockdiag.Conn
	peers  *wire.Pool

	loop     *loop
	keeper   *keeper
	drainer  *drain.Drainer
	scales   *scales
	members  atomic.Pointer[fleet.Members]
	counters counters
	meters   *meters
	sending  *semaphore.Weighted // the messages under way
}

// Run runs an agent until ctx ends. The gate keeps working after it returns.
func Run(ctx context.Context, c Config) error {
	workerlink.GrowDescriptorTable()
	if err := c.begin(); err != nil {
		return err
	}
	meters := newMeters(c.Monitor)
	for {
		if err := live(ctx, c, meters); !errors.Is(err, errReborn) {
			return err
		}
	}
}

// live runs the agent for as long as its incarnation lasts.
func live(ctx context.Context, c Config, meters *meters) (err error) {
	a := &agent{Config: c, meters: meters, sending: semaphore.NewWeighted(maxSendingBytes)}
	a.members.Store(&fleet.Members{})

	if a.namespace, err = ownNamespace(); err != nil {
		return fmt.Errorf("identify the network namespace: %w", err)
	}
	if a.kernel, err = sockdiag.Open(); err != nil {
		return err
	}
	defer a.kernel.Close()
	if err := a.recall(ctx); err != nil {
		return err
	}
	if a.gate, err = openGate(datapath.Config{Link: c.Link, Addr: c.Addr, Layout: a.layout, PinDir: c.PinDir}); err != nil {
		return err
	}
	defer a.gate.Close()
	if err := a.gate.Attach(); err != nil {
		return err
	}
	a.self = steering.Peer{Addr: c.Addr, Incarnation: a.gate.Incarnation()}
	a.peers = wire.NewPool(c.Identity.Client, nil)
	defer a.peers.Close()

	if !a.gate.Retired() {
		err = a.run(ctx)
	}
	switch {
	case a.gate.Retired():
		return a.reincarnate()
	case errors.Is(err, context.Canceled):
		return nil
	}
	return err
}

// openGate gives the last agent time to die: its hold's device outlives the signal.
func openGate(c datapath.Config) (*datapath.Gate, error) {
	for begun := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		gate, err := datapath.OpenGate(c)
		if !errors.Is(err, syscall.EBUSY) || time.Since(begun) > 3*time.Second {
			return gate, err
		}
	}
}

func (a *agent) run(ctx context.Context) error {
	fleetListener, err := net.Listen("tcp", netip.AddrPortFrom(a.Addr, wire.Port).String())
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	defer fleetListener.Close()
	workerListener, err := listenForWorkers(a.Socket)
	if err != nil {
		return fmt.Errorf("listen for workers: %w", err)
	}
	defer workerListener.Close()

	group, ctx := errgroup.WithContext(ctx)
	a.keeper = newKeeper(a)
	a.loop = newLoop(ctx, a)
	a.scales = &scales{agent: a}
	a.drainer = drain.New(ctx, gateway{a}, a.Log)
	if err := a.loop.recover(); err != nil {
		return fmt.Errorf("recover from the last agent: %w", err)
	}
	group.Go(a.loop.run)
	a.keeper.seeMembers(a.memo().Members)
	group.Go(func() error { return a.keeper.run(ctx) })
	group.Go(func() error { return a.serveWorkers(ctx, workerListener) })
	group.Go(func() error { return a.serveFleet(ctx, fleetListener) })
	group.Go(func() error { a.tendLease(ctx); return nil })
	group.Go(func() error { a.scales.run(ctx); return nil })
	group.Go(func() error { a.keepBalance(ctx); return nil })
	group.Go(func() error { a.Monitor.Watch(ctx, a.sample); return nil })
	group.Go(func() error { a.Store.StayPresent(ctx, a.Name); return nil })
	group.Go(func() error {
		a.Store.FollowMembers(ctx, store.Follower{Log: a.Log, Prepare: a.remind, Apply: a.keeper.follow})
		return nil
	})
	return group.Wait()
}
