package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab/bench/edges"
	"github.com/tidewater/relay/server/lab/fleet"
)

func newEdgesCommand() *cobra.Command {
	var given edges.Options
	var load string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "edges",
		Short: "Compare relay-edge with Debian's HAProxy, or drain it under a large load",
		Long:  "It fails only if relay-edge loses a client or a message. See docs/lab/edges.md.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o, known := edges.Loads[load]
			o.Pairs, o.Workload.Round, o.Workload.Seed = cmp.Or(given.Pairs, o.Pairs), cmp.Or(given.Workload.Round, o.Workload.Round), given.Workload.Seed
			if !known {
				return cli.BadUsage(fmt.Errorf("unknown load %q: choose from costs, busy and quiet", load))
			} else if err := o.Validate(); err != nil {
				return cli.BadUsage(err)
			}
			return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error {
				report, err := edges.Run(ctx, lab, o, os.Stderr)
				if err != nil {
					return err
				} else if asJSON {
					return errors.Join(cli.PrintJSON(report), report.Err())
				}
				report.WriteText(os.Stdout)
				return report.Err()
			})
		},
	}
	f := cmd.Flags()
	f.BoolVar(&asJSON, "json", false, "print the results as JSON")
	f.StringVar(&load, "load", "costs", "costs, which is the comparison, or busy, or quiet")
	f.IntVar(&given.Pairs, "pairs", 0, "clients (default: the load's)")
	f.DurationVar(&given.Workload.Round, "round", 0, "the length of the control window (default: the load's)")
	f.Uint64Var(&given.Workload.Seed, "seed", 1, "chooses the topics, times, sizes and data")
	return cmd
}
