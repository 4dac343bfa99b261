package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func newDeadCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "dead GATEWAY...",
		Short: "Say that a gateway's host is off, so that its clients are reset now",
		Long: `Say that a gateway's host is off, so that its clients are reset now and can reconnect.

A gateway that nobody can hear keeps its connections for a grace period, in case it returns,
and for longer if many are unheard or a front cannot be asked. This ends that wait, and cannot
be undone. The command refuses while the gateway can be heard, or no front can say that it
is silent. If all the fronts are gateways that are off, name them together.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				if err := c.DeclareDead(cmd.Context(), args...); err != nil {
					return err
				}
				return flags.reportState(args, "down", "%s is dead. Its clients are reset when they next send. It rejoins, empty, when its host is back.")
			})
		},
	}
	flags.register(cmd)
	return cmd
}
