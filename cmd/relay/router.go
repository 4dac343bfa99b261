package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/monitor"
	"github.com/tidewater/relay/internal/router"
)

func newRouterCommand() *cobra.Command {
	var fleet fleetFlags
	var log logFlags
	var metrics monitorFlags
	var config router.Config
	cmd := &cobra.Command{
		Use:   "router",
		Short: "Keep this Linux router's routes to the VIPs on the healthy fronts",
		Args:  cobra.NoArgs,

		Annotations: inSection("router"),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Store, config.Identity, err = fleet.connect(); err != nil {
				return err
			}
			defer config.Store.Close()
			config.Log = log.logger(cmd, config.Addr.String())
			if config.Monitor, err = metrics.start(cmd, config.Addr.String(), config.Store, config.Identity, config.Log); err != nil {
				return err
			}
			return router.Run(cmd.Context(), config)
		},
	}
	fleet.register(cmd)
	log.register(cmd)
	metrics.register(cmd, monitor.RouterPort)
	registerAddr(cmd, &config.Addr)
	require(cmd, "addr")
	cmd.Flags().DurationVar(&config.Skew, "steering-skew", 0, "for tests: how late the fronts apply updates on purpose")
	return cmd
}
