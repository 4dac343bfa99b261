package agenttest

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/internal/daemon/orders"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

// A Gateway is one machine. Its methods are for the test's own goroutine.
type Gateway struct {
	Name string
	Addr netip.Addr
	Disk string // a directory

	WithoutUnits      bool   // its next agent says that no shutdown drains it
	Describing        func() // its next agent calls this before it describes its host
	ShutdownScheduled atomic.Bool

	fleet   *Fleet
	log     logBuffer
	machine atomic.Pointer[machine]
	ready   chan struct{}
	stop    func() // ends the agent, if one runs
}

// A machine is all that a gateway loses with its power. It is an [host.Machine].
type machine struct {
	gateway *Gateway
	gate    *gate
	kernel  *kernel
	worker  *Worker
	booted  time.Time
}

func (m *machine) ReadMemo(v any) error { return m.gate.readMemo(v) }

func (m *machine) Open(steering.Layout) (*host.Host, error) {
	network, addr := m.gateway.fleet.network, m.gateway.Addr
	peers, workers := network.listen(addr), m.worker.listen()
	return &host.Host{
		RoutesFile: filepath.Join(m.gateway.Disk, "routes"),
		Keep:       func(context.Context) {}, Addrs: func() ([]netlink.Addr, error) { return nil, nil },
		Boot: fmt.Sprint(m.gate.Incarnation()), Gate: m.gate, Table: m.kernel, Repair: m.kernel, Descriptors: m.kernel,
		Workers: workers, Fleet: peers, Dial: network.dialer(addr), Close: func() { _, _ = peers.Close(), workers.Close() },
	}, nil
}

// Boot cuts the power if it is on, and starts a fresh machine.
func (g *Gateway) Boot() {
	g.StopAgent()
	m := &machine{gateway: g, gate: newGate(g.fleet.layout), booted: time.Now()}
	m.kernel = newKernel(m)
	m.worker = newWorker(m.kernel)
	g.machine.Store(m)
	g.StartAgent()
}

// StartAgent starts an agent on the machine as it is.
func (g *Gateway) StartAgent() {
	f, ready := g.fleet, make(chan struct{})
	id := f.identity(fleet.GatewayRole, g.Name, g.Addr)
	s, err := store.Connect([]string{storetest.Endpoint}, id, f.network.dialer(g.Addr))
	f.check(err)
	booted, drains, describing := g.machine.Load().booted, !g.WithoutUnits, g.Describing
	system := func() orders.System {
		if describing != nil {
			describing()
		}
		return orders.System{Uptime: time.Since(booted), DrainsAtShutdown: drains, ShutdownScheduled: g.ShutdownScheduled.Load()}
	}
	c := agent.Config{
		Name: g.Name, Addr: g.Addr, StateDir: g.Disk, Identity: id, Store: s, Monitor: monitor.New(), Leeway: f.leeway,
		System: system,
		Log:    slog.New(slog.NewTextHandler(&g.log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		Ready:  sync.OnceFunc(func() { close(ready) }),
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := agent.RunOn(ctx, c, g.machine.Load()); err != nil && ctx.Err() == nil {
			f.t.Errorf("the agent of %s failed: %v", g.Name, err)
		}
	})
	g.ready, g.stop = ready, func() { cancel(); running.Wait(); _ = s.Close() }
}

// StopAgent leaves the gate, the kernel and the worker as they are.
func (g *Gateway) StopAgent() {
	if g.stop != nil {
		g.stop()
		g.stop = nil
	}
}

func (g *Gateway) stopAndReport() {
	if g.StopAgent(); g.fleet.t.Failed() {
		g.fleet.t.Logf("the log of %s:\n%s", g.Name, g.Log())
	}
}

// AwaitReady waits until the agent has joined the fleet, and has its worker.
func (g *Gateway) AwaitReady() {
	g.fleet.t.Helper()
	select {
	case <-g.ready:
	case <-time.After(patience):
		g.fleet.t.Fatalf("the agent of %s never became ready", g.Name)
	}
	g.awaitWorker()
}

// awaitWorker waits until the agent knows all that its worker holds.
func (g *Gateway) awaitWorker() {
	g.fleet.t.Helper()
	g.fleet.Eventually(func() error {
		s, err := g.fleet.admin.Ask(g.fleet.t.Context(), fleet.Gateway{Peer: steering.Peer{Addr: g.Addr}})
		if err == nil && (len(s.Room) == 0 || int(s.Connections) < len(g.Connections())) {
			return fmt.Errorf("the agent of %s has not heard from its worker", g.Name)
		}
		return err
	})
}

// Connect gives the gateway n more connections, each with a state of its own.
func (g *Gateway) Connect(n int) {
	f, m := g.fleet, g.machine.Load()
	for n > 0 {
		if f.clients++; f.clients == 0 {
			f.t.Fatalf("%s has no bucket", g.Name)
		}
		flow := steering.NewFlow(netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), f.clients), Service)
		if m.gate.canSend(flow) {
			m.worker.accept(flow)
			n--
		}
	}
	g.awaitWorker()
}

// Connections returns what the worker serves: each flow's application state, and the bytes in its socket.
func (g *Gateway) Connections() map[steering.Flow]string { return g.Worker().serving() }

// TakesTunnelFrom reports whether its gate would.
func (g *Gateway) TakesTunnelFrom(addr netip.Addr) bool {
	gate := g.machine.Load().gate
	defer gate.lock()()
	return gate.members[addr]
}

// Worker returns the gateway's application.
func (g *Gateway) Worker() *Worker { return g.machine.Load().worker }

// Borrowed is how many descriptors of connections the agent holds.
func (g *Gateway) Borrowed() int { return g.Worker().borrowed() }

// SetLeased takes the gate's lease away, or gives it back.
func (g *Gateway) SetLeased(leased bool) {
	gate := g.machine.Load().gate
	defer gate.lock()()
	gate.unleased = !leased
}

// CutFromStore drops all between the gateway and the store, until heal is called.
func (g *Gateway) CutFromStore() (heal func()) { return g.fleet.network.cut(g.Addr, storeAddr) }

// CutFromOperators drops all between the gateway and every command, until heal is called.
func (g *Gateway) CutFromOperators() (heal func()) { return g.fleet.network.cut(g.Addr, netip.Addr{}) }

// CutFrom drops all between two gateways, until heal is called.
func (g *Gateway) CutFrom(other *Gateway) (heal func()) {
	return g.fleet.network.cut(g.Addr, other.Addr)
}

// Log returns all that the gateway's agents have logged.
func (g *Gateway) Log() string {
	g.log.mu.Lock()
	defer g.log.mu.Unlock()
	return g.log.text.String()
}

type logBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

// SwellTraffic has the gate's traffic treble every second, for half a minute.
func (g *Gateway) SwellTraffic() {
	gate := g.machine.Load().gate
	defer gate.lock()()
	gate.swelling = time.Now()
}
