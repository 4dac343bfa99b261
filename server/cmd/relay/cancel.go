package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func newCancelCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "cancel GATEWAY|FRONT",
		Short: "Stop a gateway's drain or move, and leave it serving what it still has",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				p, err := c.CancelHost(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				return flags.report(p, "Cancelled, after %d connections had moved. %s is serving.", p.Moved, args[0])
			})
		},
	}
	flags.register(cmd)
	return cmd
}
