package main

import (
	"errors"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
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
}

// A daemon is what each of them starts with.
type daemon struct {
	store    *store.Store
	identity *pki.Identity
	log      *slog.Logger
	monitor  *monitor.Monitor
}

func (f *daemonFlags) run(cmd *cobra.Command, node string, run func(daemon) error) (err error) {
	d := daemon{log: f.log.Logger(cmd.Name(), node)}
	if d.store, d.identity, err = f.fleet.connect(); err != nil {
		return err
	}
	defer d.store.Close()
	if d.monitor, err = f.monitor.start(cmd, node, d); err != nil {
		return err
	}
	if err = run(d); errors.Is(err, datapath.ErrWrongSetting) {
		return cli.BadUsage(err)
	}
	return err
}

// nodeFlags describe the host that a daemon runs on.
type nodeFlags struct {
	name string
	addr netip.Addr
}

func (f *nodeFlags) register(cmd *cobra.Command) {
	registerName(cmd, &f.name)
	registerAddr(cmd, &f.addr)
	require(cmd, "addr")
}

// datapathFlags are common to the agent and the front.
type datapathFlags struct {
	daemonFlags
	node         nodeFlags
	link, pinDir string
	mtu          int
}

func (f *datapathFlags) register(cmd *cobra.Command, monitorPort uint16) {
	f.daemonFlags.register(cmd, monitorPort)
	f.node.register(cmd)
	registerDatapath(cmd, &f.link, &f.pinDir, &f.mtu)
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
