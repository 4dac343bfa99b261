package main

import (
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/lab/balancer"
	"github.com/tidewater/relay/server/lab/fabric"
)

func newBalanceCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "balance FRONT...",
		Short:  "Route the VIPs to the healthy fronts; the lab runs this itself",
		Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			fronts := make([]netip.Addr, len(args))
			for i, arg := range args {
				if fronts[i], err = netip.ParseAddr(arg); err != nil {
					return err
				}
			}
			balancer.Run(cmd.Context(), fabric.Steered, fronts, slog.Default())
			return nil
		},
	}
}
