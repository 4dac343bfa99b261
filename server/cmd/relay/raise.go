package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newRaiseCommand() *cobra.Command {
	var flags operatorFlags
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "raise-version",
		Short: "Have the fleet use the newest versions that this build speaks",
		Long: `Have the fleet use the newest versions that this build speaks. Run it when every node is upgraded,
and you will not go back: it cannot be undone, and afterwards the older build refuses to start.

It refuses while any agent or front is too old or does not answer, or a certificate has no role, and names it.
It is safe to run again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				r, err := c.PlanRaise(cmd.Context())
				if err == nil && !dryRun {
					err = c.Raise(cmd.Context(), r)
				}
				switch {
				case err != nil:
					return err
				case flags.json:
					return cli.PrintJSON(r)
				case r.From == r.To:
					fmt.Printf("The fleet is already at %v.\n", r.To)
				case dryRun:
					fmt.Printf("The fleet is at %v, and can be raised to %v.\n", r.From, r.To)
				default:
					fmt.Printf("Raised the fleet from %v to %v.\n", r.From, r.To)
				}
				return nil
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say whether it could be done, and change nothing")
	return cmd
}
