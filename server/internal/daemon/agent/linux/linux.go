// Package linux is the real machine on which an agent runs. It implements the interfaces of package host.
package linux

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/activation"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/nic"
	"github.com/tidewater/relay/server/internal/kernel/peek"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// Config says where the gate and the workers' socket go. Its fields are as in the agent's Config.
type Config struct {
	Addr      netip.Addr
	Link      string
	PinDir    string
	Cgroup    string
	Socket    string
	OpenPorts []uint16
	MTU       int
	OwnKernel bool // as in [datapath.Config]
	Log       *slog.Logger
}

// New returns this machine. It takes the descriptors that systemd has passed to the process.
func New(c Config) host.Machine {
	inherited := activation.Files(true)
	return machine{c, keptHold(inherited), firewallSocket(inherited)}
}

type machine struct {
	Config
	keptHold *os.File // see keptHold; only the first Open uses it
	firewall *os.File // see firewallSocket
}

// firewallSocket returns the socket of relay-agent.socket, or nil. Only a kernel with no legacy iptables has one.
func firewallSocket(inherited []*os.File) *os.File {
	for _, file := range inherited {
		if file.Name() == "firewall" {
			return file
		}
	}
	return nil
}

func (m machine) ReadMemo(v any) error { return datapath.ReadGateMemo(m.PinDir, v) }

func (m machine) Open(layout steering.Layout) (_ *host.Host, err error) {
	var opened []io.Closer
	closeAll := func() {
		for _, c := range slices.Backward(opened) {
			_ = c.Close()
		}
	}
	defer func() {
		if err != nil {
			closeAll()
		}
	}()

	namespace, err := ownNamespace()
	if err != nil {
		return nil, fmt.Errorf("identify the network namespace: %w", err)
	}
	boot, err := identifyBoot(namespace)
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	repairer, err := repair.Open()
	if err != nil {
		return nil, err
	}
	repairer.Routed = layout.EgressFor(netip.IPv6Unspecified())
	opened = append(opened, repairer)
	table, err := openTable(m.Link)
	if err != nil {
		return nil, err
	}
	opened = append(opened, table)
	legs := legRoutes{layout: layout}
	if legs.routes, err = nic.OpenRoutes(m.Link); err != nil {
		return nil, err
	}
	opened = append(opened, legs.routes)
	supervisor := os.Getenv("NOTIFY_SOCKET")
	_ = unstore(supervisor, holdName) // or the next incarnation, which inherits nothing, would find the device busy
	gate, err := openGate(datapath.Config{
		Link: m.Link, Addr: m.Addr, Layout: layout, PinDir: m.PinDir, MTU: m.MTU,
		KeptHold: m.keptHold, Firewall: m.firewall, OpenPorts: m.OpenPorts, OwnKernel: m.OwnKernel,
	})
	_ = m.keptHold.Close()
	if err != nil {
		return nil, err
	}
	hold := keepHold(supervisor, gate.HoldDevice())
	opened = append(opened, gate, hold)
	reader, err := peek.Open(gate.PinDir())
	if err != nil {
		return nil, err
	}
	opened = append(opened, reader)
	freed := &freedWatcher{gate: gate, table: table}
	opened = append(opened, freed)
	if left, _ := gate.Unclosed(); gate.NotesSockets() || len(left) > 0 {
		if err := freed.start(); err != nil {
			return nil, err
		}
	}
	if err := gate.SecureUntracking(); err != nil {
		return nil, err
	}
	if err := gate.Attach(); err != nil {
		return nil, err
	}
	if err := gate.GuardBinds(m.Cgroup); errors.Is(err, datapath.ErrTimeoutsRun) {
		m.Log.Warn("a cut may end connections that have a short TCP_USER_TIMEOUT", "error", err)
	} else if err != nil {
		m.Log.Warn("only root may run workers here; for other users, mount cgroup v2 and restart the agent", "error", err)
	}
	opened = append(opened, startBirths(repairer, gate, m.Log))
	if err := announce.MakeLocal(layout.VIPs, layout.Egress...); err != nil {
		return nil, err
	}
	fleet, err := net.Listen("tcp", netip.AddrPortFrom(m.Addr, wire.Port).String())
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	opened = append(opened, fleet)
	workers := &keptSocket{path: m.Socket}
	if workers.ln, err = listenForWorkers(m.Socket); err != nil {
		return nil, fmt.Errorf("listen for workers: %w", err)
	}
	opened = append(opened, workers)
	return &host.Host{
		Boot: boot, RoutesFile: m.Socket + ".routes",
		Gate: linuxGate{gate, hold, freed}, Table: linuxTable{table, gate}, Repair: linuxRepair{repairer, gate, legs}, Descriptors: linuxDescriptors{namespace, gate, reader},
		Quiet:   quietSockets(reader, repairer, legs, m.Log),
		Workers: linuxWorkers{workers}, Egress: linuxEgress{repairer, legs}, Fleet: fleet, Unprivileged: firstUnprivilegedPort(), Addrs: nic.Addrs, Close: closeAll,
		Keep: func(ctx context.Context) { announce.KeepLocal(ctx, layout.VIPs, layout.Egress, m.Log) },
		Ping: func(ctx context.Context, fronts []netip.Addr) ([]netip.Addr, error) {
			return pingFronts(ctx, m.Addr, layout, gate.Keys, fronts)
		},
	}, nil
}

// identifyBoot includes the namespace, because a container or a lab's machine boots without its kernel.
func identifyBoot(namespace uint64) (string, error) {
	kernel, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%s/%d", bytes.TrimSpace(kernel), namespace), err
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

func pingFronts(ctx context.Context, from netip.Addr, layout steering.Layout, keys func() steering.Keys, fronts []netip.Addr) (heard []netip.Addr, _ error) {
	pinger, err := datapath.OpenPinger(from, layout)
	if err != nil {
		return nil, err
	}
	defer pinger.Close()
	pinger.UseKeys(keys)
	for range 10 {
		for _, addr := range fronts {
			pinger.Ping(addr)
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	for _, answer := range pinger.Answers() {
		heard = append(heard, answer.Addr)
	}
	return heard, nil
}
