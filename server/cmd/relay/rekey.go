package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func newRekeyCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "rekey",
		Short: "Change the key that signs the fleet's signals",
		Long: `Change the key that signs the fleet's signals, such as heartbeats. No client notices.

Each of its three steps waits until every daemon has confirmed the last. It fails, and names
the daemon, if one does not answer for 10 s. The fleet can stay at any step, and it is safe to run again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				if err := c.Rekey(cmd.Context()); err != nil {
					return err
				}
				return flags.report(map[string]bool{"rekeyed": true}, "Every node has the new key, and none believes the old one.")
			})
		},
	}
	flags.register(cmd)
	return cmd
}
