// Package front is the daemon on each front. It keeps the front's table in
// step with the claims in the store, tells it whose leases to keep alive, runs a
// failure detector, and announces the VIPs. Packets never pass through it, so they keep
// flowing, by the last table and the last announcement, when it or the store is gone.
package front

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/daemon/memofile"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/internal/daemon/orders"
	"github.com/tidewater/relay/server/internal/daemon/planner"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// Config is what a front needs to know.
type Config struct {
	Name     string
	Zone     string
	Addr     netip.Addr
	Link     string
	PinDir   string
	StateDir string // outlasts a boot
	MTU      int    // as in [datapath.Config]
	Identity *pki.Identity
	Store    *store.Store
	Log      *slog.Logger
	Monitor  *monitor.Monitor
	Ready    func() // called once the front steers by current claims, and the gates accept its packets
	// Grace is how long an unheard gateway keeps its connections.
	Grace time.Duration
	// RouteServers are BGP peers that forward no packets, so a drain does not expect them to pass its probes.
	RouteServers []netip.Addr
	// Delay, if set, says how late to apply each update. The lab tests gates with it.
	Delay func() time.Duration

	System func() orders.System // as in [orders.Node]
}

type front struct {
	Config
	path           *datapath.Front
	table          *table
	history        *history
	orders         *orders.Server
	planner        *planner.Planner
	progress       *progress
	announcer      *announcer
	sessions       sessions
	seen           atomic.Pointer[store.Revision]
	changed        atomic.Int64 // the revision of the last change that it has received
	ready          atomic.Bool
	hearing        atomic.Pointer[failover.Hearing] // of the last round
	gates          atomic.Int64                     // that are not drained
	unheardGates   atomic.Value                     // the names of some of those
	held           atomic.Value                     // see holds
	unwelcome      atomic.Bool                      // one of them refuses its packets
	missesPeer     atomic.Bool                      // some front's kernel does not answer its pings, or was removed when it did not
	silentPeers    atomic.Pointer[[]string]         // those that it does not hear by way of the routers either
	peerBack       chan struct{}                    // one of those that it missed has answered
	fail           context.CancelCauseFunc
	registered     chan struct{} // closed once the store has it under its name
	noteRegistered func()
	keys           keyring

	file        *memofile.File
	remembering sync.Mutex
	memo        atomic.Pointer[memo]

	unremembered  atomic.Pointer[store.Update] // the latest members, while takeMembers runs
	takingMembers sync.WaitGroup
}

// Run runs a front until ctx ends.
func Run(ctx context.Context, c Config) error {
	lag := newLagMeter(c.Monitor, c.Log)
	for {
		if err := live(ctx, c, lag); !errors.Is(err, store.ErrNewEgress) {
			return err
		}
		c.Log.Info("starting afresh", "because", store.ErrNewEgress)
	}
}

// live runs a front for as long as its layout lasts.
func live(ctx context.Context, c Config, lag *lagMeter) error {
	f := &front{Config: c, progress: newProgress(), registered: make(chan struct{}), peerBack: make(chan struct{}, 1)}
	f.file = memofile.At(filepath.Join(c.StateDir, "front-memo.json"), c.Log)
	defer f.file.Close()
	f.noteRegistered = sync.OnceFunc(func() { close(f.registered) })
	f.seen.Store(&store.Revision{})
	f.silentPeers.Store(new([]string))
	f.hearing.Store(&failover.Hearing{})
	ctx, f.fail = context.WithCancelCause(ctx)
	f.fail(f.run(ctx, lag))
	if err := context.Cause(ctx); errors.Is(err, datapath.ErrDetached) {
		// Nothing steers here now, and the next daemon may have to wait for the store.
		return errors.Join(err, announce.Set(routing.Withdrawn, f.memo.Load().Layout.Prefixes()))
	}
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (f *front) run(ctx context.Context, lag *lagMeter) (err error) {
	ln, err := net.Listen("tcp", netip.AddrPortFrom(f.Addr, wire.FrontPort).String())
	if err != nil {
		return fmt.Errorf("listen for operators and other fronts: %w", err)
	}
	defer ln.Close()
	if err := f.recall(ctx); err != nil {
		return err
	}
	layout, remembered := f.memo.Load().Layout, f.members()
	config := datapath.Config{Link: f.Link, Addr: f.Addr, Layout: layout, PinDir: f.PinDir, MTU: f.MTU}
	if len(remembered.Fronts) == 0 { // it has just booted
		config.Behind = f.behindFleet(ctx)
	}
	if f.path, err = datapath.OpenFront(config); err != nil {
		return err
	}
	defer f.path.Close()
	defer f.withdrawIfReplaced(ctx)
	pinger, err := datapath.OpenPinger(f.Addr, layout)
	if err != nil {
		return err
	}
	defer pinger.Close()
	pinger.UseClockOf(f.path)
	pinger.UseKeys(f.path.Keys)
	peerPinger, err := datapath.OpenPinger(f.Addr, layout)
	if err != nil {
		return err
	}
	defer peerPinger.Close()
	peerPinger.UseKeys(f.path.Keys)

	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	f.planner = planner.New(placement.Daemon{Addr: f.Addr, Front: true}, f.Store, layout.Buckets, f.Log)
	f.history = newHistory(f.path)
	steered := func() map[netip.Addr]bool { return readOwners(f.history, layout.Buckets) }
	f.table = newTable(f.history, f.Delay, func(r store.Revision) { f.progress.setReached(r, steered, f.members()) }, lag)
	defer f.table.close()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, a roll goes by the datapath's incarnation
	f.announcer = &announcer{
		name: f.Name, boot: fmt.Sprintf("%s/%x", bytes.TrimSpace(boot), f.path.Incarnation()), path: f.path, table: f.table, view: f.view, log: f.Log,
		setLinks:  func(a routing.Announcement) error { return announce.Set(a, layout.Prefixes()) },
		probe:     func() { announce.Probe(f.Link, f.Addr, probed(layout), f.path.LastPort()) },
		holdsVIP:  func() bool { return announce.Holds(f.Link, layout.VIPs) },
		announced: f.path.Announcement(), idleSince: time.Now(), complete: func() bool { return f.memo.Load().Loaded },
	}
	if f.announcer.announced == routing.Standby {
		f.announcer.setTrouble("it was on standby when its daemon started")
	}
	node := orders.Node{Boot: f.announcer.boot, Mode: f.mode, Serve: f.undrain, System: f.System}
	f.orders = orders.Open(filepath.Join(f.StateDir, "front-orders.json"), node, f.Log)
	running.Go(func() { f.fail(f.serve(ctx, ln)) })
	running.Go(func() {
		f.Store.FollowSteering(ctx, layout.Buckets, store.Follower{Log: f.Log, Prepare: f.register, Apply: f.receive})
		f.takingMembers.Wait()
	})
	running.Go(func() { f.progress.report(ctx, f.Store, f.Name) })
	running.Go(func() { f.planner.Run(ctx) })
	running.Go(func() { f.helpRestore(ctx) })
	running.Go(func() { f.Monitor.Watch(ctx, f.sample) })

	if !f.memo.Load().Loaded {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.table.started:
		}
	}
	if err := f.path.Attach(); err != nil {
		return err
	}
	running.Go(func() { f.announcer.run(ctx) })
	running.Go(func() { f.compare(ctx) })
	running.Go(func() { f.findRouter(ctx) })
	running.Go(func() { f.watchMasters(ctx) })
	running.Go(func() { f.awaitRelief(ctx) })
	running.Go(func() { f.nameHops(ctx) })
	running.Go(func() { f.contest(ctx, peerPinger) })
	running.Go(func() { f.pingPeers(ctx, peerPinger) })
	running.Go(func() { f.tendOrphans(ctx, peerPinger) })
	running.Go(func() { f.tellTheDead(ctx, peerPinger) })
	running.Go(func() { f.tellWards(ctx, peerPinger, remembered) })
	running.Go(func() {
		if err := f.path.Maintain(ctx, f.Log); err != nil {
			f.fail(err)
		}
	})
	f.detect(ctx, pinger)
	return ctx.Err()
}

// receive steers at once. Pinning the members takes time for each gateway, so it leaves that to another goroutine.
func (f *front) receive(u store.Update) {
	revision := store.Revision{Generation: u.Generation, Number: u.Revision}
	f.seen.Store(&revision)
	f.changed.Store(u.Changed)
	f.table.receive(u)
	f.history.noteStragglers(u.Holdings)
	if u.MembersChanged {
		f.planner.See(u)
		if f.unremembered.Swap(&u) == nil {
			f.takingMembers.Go(f.takeMembers)
		}
	}
}

// takeMembers deals with leases first: the detector counts from when the memo says that a gateway is dying.
func (f *front) takeMembers() {
	for u := f.unremembered.Load(); ; u = f.unremembered.Load() {
		err := errors.Join(f.path.SetKeys(u.Members.Keys), f.reviewVouching(u.Members))
		if err == nil {
			err = f.rememberMembers(*u)
		}
		if err != nil {
			f.table.close()
			f.fail(err)
			return
		}
		if f.table.release(*u); f.unremembered.CompareAndSwap(u, nil) {
			return
		}
	}
}

func (f *front) heard(h failover.Hearing) {
	f.countGates(h)
	f.announcer.setWelcome(h.Welcome)
	if at := f.table.position(); !f.memo.Load().Loaded && at.Number > 0 && at.stage == fleet.Whole {
		if err := f.remember(func(m *memo) { m.Loaded = true }); err != nil {
			f.fail(err)
		}
	}
	if h.Welcome && f.memo.Load().Loaded && !f.ready.Swap(true) {
		f.Ready()
	}
}
