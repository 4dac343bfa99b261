package main

import (
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/daemon/front"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
)

func newFrontCommand() *cobra.Command {
	var flags datapathFlags
	var grace time.Duration
	var routeServers []net.IP
	var delay func() time.Duration
	cmd := &cobra.Command{
		Use:   "front",
		Short: "Run a front's daemon",
		Args:  cobra.NoArgs,

		Annotations: inSection("front"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			flags.keepName(cmd, front.NameInService)
			return flags.run(cmd, flags.node.name, fleet.FrontRole, func(d daemon) error {
				return front.Run(cmd.Context(), front.Config{
					Name: flags.node.name, Zone: flags.node.zone, Addr: flags.node.addr, Link: flags.link, PinDir: flags.pinDir, StateDir: stateDir(), MTU: flags.mtu,
					Identity: d.identity, Store: d.store, Log: d.log, Monitor: d.monitor, Ready: d.ready, Grace: grace, Delay: delay,
					System: flags.system, RouteServers: addrsOf(routeServers),
				})
			})
		},
	}
	flags.register(cmd, monitor.FrontPort)
	cmd.Flags().DurationVar(&grace, "grace", failover.DefaultGrace, "how long a gateway that no front hears keeps its connections; the longest of the fronts' settings counts")
	cmd.Flags().IPSliceVar(&routeServers, "route-servers", nil, "the addresses of BGP peers that forward no packets, and so cannot pass a drain's probes")
	delay = registerDelay(cmd)
	return cmd
}

func addrsOf(ips []net.IP) (addrs []netip.Addr) {
	for _, ip := range ips {
		addr, _ := netip.AddrFromSlice(ip)
		addrs = append(addrs, addr.Unmap())
	}
	return addrs
}
