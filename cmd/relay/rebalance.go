package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/admin"
)

func newRebalanceCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Even out the connections of the serving gateways",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.operate(func(c *admin.Client, watch func(admin.Progress)) error {
				return c.Rebalance(cmd.Context(), watch)
			})
		},
	}
	flags.register(cmd)
	return cmd
}
