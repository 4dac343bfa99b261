package main

import (
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/internal/daemon/orders"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/config"
)

// daemonFlags are common to the agent and the front.
type daemonFlags struct {
	fleet   fleetFlags
	log     config.Log
	monitor monitorFlags
}

func (f *daemonFlags) register(cmd *cobra.Command, monitorPort uint16) {
	f.fleet.register(cmd)
	registerLog(cmd, &f.log)
	f.monitor.register(cmd, monitorPort)
	cmd.PersistentPreRunE = f.configure
}

// configure reads no file while a shutdown's drain is waiting for this daemon.
func (f *daemonFlags) configure(cmd *cobra.Command, args []string) (err error) {
	cli.OutliveTerminal()
	last, id := readLastGood(cmd.Name())
	if id == nil || !lastGoodIsAskedFor() {
		return configure(cmd, args)
	}
	for name, value := range last.Settings {
		if !cmd.Flags().Changed(name) {
			err = errors.Join(err, cmd.Flags().Set(name, value))
		}
	}
	f.fleet.id = id
	return err
}

// A daemon is what each of them starts with.
type daemon struct {
	store    *store.Store
	identity *pki.Identity
	log      *slog.Logger
	monitor  *monitor.Monitor
	ready    func() // it has joined the fleet
}

func (f *daemonFlags) run(cmd *cobra.Command, node string, role fleet.Roles, run func(daemon) error) (err error) {
	d := daemon{log: f.log.Logger(cmd.Name(), node)}
	if d.store, d.identity, err = f.fleet.connect(); err != nil {
		return err
	}
	d.identity.Play(role)
	defer d.store.Close()
	if d.monitor, err = f.monitor.start(cmd, node, d); err != nil {
		return err
	}
	last := lastGood{Settings: config.Filled(settings(cmd)), Stores: f.fleet.stores}
	keep := sync.OnceFunc(func() {
		go func() { // a daemon that has restarted is ready without the store, and so with a wrong one
			if reach(cmd.Context(), d.store) {
				last.keep(cmd.Context(), cmd.Name(), d.identity, d.log)
			}
		}()
	})
	d.ready = func() { keep(); cli.NotifyReady() }
	if f.fleet.id != nil {
		d.log.Warn("the host is shutting down, so this daemon runs on the settings and certificates that last worked")
		d.ready = cli.NotifyReady
	}
	if err = run(d); errors.Is(err, datapath.ErrWrongSetting) {
		return cli.BadUsage(err)
	}
	return err
}

// nodeFlags describe the host that a daemon runs on.
type nodeFlags struct {
	name, zone string
	addr       netip.Addr
}

func (f *nodeFlags) register(cmd *cobra.Command) {
	registerName(cmd, &f.name)
	cmd.Flags().StringVar(&f.zone, "zone", "", "this node's zone: a name for the hosts that may fail, or be drained, together")
	registerAddr(cmd, &f.addr)
	require(cmd, "addr")
}

// datapathFlags are common to the agent and the front.
type datapathFlags struct {
	daemonFlags
	node         nodeFlags
	link, pinDir string
	mtu          int

	drainsAtShutdown bool
}

func (f *datapathFlags) register(cmd *cobra.Command, monitorPort uint16) {
	f.daemonFlags.register(cmd, monitorPort)
	f.node.register(cmd)
	registerDatapath(cmd, &f.link, &f.pinDir, &f.mtu)
	// This lets a roll fill a host that booted while its hook ran. It is off since Relay cannot check it, as it does relay-drain.service. Turn it
	// on if something else runs that drain. See journal/bugs/W61-one-reboot-for-another.md.
	cmd.Flags().BoolVar(&f.drainsAtShutdown, "drains-at-shutdown", false, "your word that this host runs 'relay host drain' as it goes down, though not by relay-drain.service")
}

// drainUnitDir is relay-drain.service's RuntimeDirectory, which systemd keeps for just as long as that unit is active.
const drainUnitDir = "/run/relay-drain"

// scheduledShutdown is where systemd notes a "shutdown -r +5" until its time.
const scheduledShutdown = "/run/systemd/shutdown/scheduled"

func (f *datapathFlags) system() orders.System {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // zero is unknown
	return orders.System{
		Uptime: time.Duration(up.Nano()), DrainsAtShutdown: exists(drainUnitDir) || f.drainsAtShutdown, ShutdownScheduled: exists(scheduledShutdown),
		Listeners: listeners(),
	}
}

// listeners returns those that it can find.
func listeners() []netip.AddrPort {
	table, err := sockdiag.Open()
	if err != nil {
		return nil
	}
	defer table.Close()
	found, _ := table.ListenerAddrs()
	return found
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// keepName undoes a change of the host's name under a node that is in service. The
// store would refuse its daemon for good, and it could then not be drained.
func (f *datapathFlags) keepName(cmd *cobra.Command, inService func(pinDir string, addr netip.Addr) string) {
	if cmd.Flags().Changed("name") {
		return
	}
	if name := inService(f.pinDir, f.node.addr); name != "" && name != f.node.name {
		f.log.Logger(cmd.Name(), name).Warn("the host has been renamed, and this node keeps its name while it serves; "+
			"set 'name' to that in the configuration, or it will be refused after a drain or a reboot", "hostname", f.node.name)
		f.node.name = name
	}
}
