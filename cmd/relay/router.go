package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/router"
)

func newRouterCommand() *cobra.Command {
	var fleet fleetFlags
	config := router.Config{Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	cmd := &cobra.Command{
		Use:   "router",
		Short: "Keep this Linux router's routes to the VIPs on the healthy fronts",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Store, config.Identity, err = fleet.connect(); err != nil {
				return err
			}
			defer config.Store.Close()
			return router.Run(cmd.Context(), config)
		},
	}
	fleet.register(cmd)
	registerAddr(cmd, &config.Addr)
	cmd.Flags().DurationVar(&config.Skew, "steering-skew", 0, "for tests: how late the fronts apply updates on purpose")
	return cmd
}
