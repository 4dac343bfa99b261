package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab/scalesim"
)

func newSimulateCommand() *cobra.Command {
	o := scalesim.Tidewater
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Simulate the roll of a large fleet, with the real planning code",
		Long:  "Simulate needs no fleet and no root. As it is, it takes about a minute and 1.2 GB.\nSee docs/lab/scale.md for what it assumes.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.Validate(); err != nil {
				return cli.BadUsage(err)
			}
			report, err := scalesim.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			if asJSON {
				return cli.PrintJSON(report)
			}
			report.WriteText(os.Stdout)
			return nil
		},
	}
	f := cmd.Flags()
	f.IntVar(&o.Connections, "connections", o.Connections, "how many are open at any one time")
	f.IntVar(&o.Gateways, "gateways", o.Gateways, "how many gateways")
	f.IntVar(&o.Fronts, "fronts", o.Fronts, "how many fronts")
	f.Uint32Var(&o.Buckets, "buckets", o.Buckets, "how many buckets; a power of two")
	f.IntVar(&o.Parallel, "parallel", o.Parallel, "the most gateways to have out at once")
	// This gains nothing, and is off since 'relay roll' does better: on a lab of 100 the fullest gateway ended with 1.48 of an even share. Use
	// it only to compare. See journal/decisions/roll.md.
	f.BoolVar(&o.AnyTarget, "any-target", false, "let each drain choose its own targets, as a script around 'relay drain' would")
	f.IntVar(&o.DrainRate, "drain-rate", o.DrainRate, "how many connections one drain moves in a second")
	f.DurationVar(&o.Reboot, "reboot", o.Reboot, "the mean time to patch and reboot a gateway")
	f.DurationVar(&o.SteeringDelay, "steering-delay", o.SteeringDelay, "the most that a front is behind")
	f.DurationVar(&o.Lifetime, "lifetime", o.Lifetime, "a connection's mean; 0 for ever")
	f.Float64Var(&o.Unevenness, "unevenness", o.Unevenness, "how far a gateway's first share may be from an even one")
	f.Uint64Var(&o.Seed, "seed", o.Seed, "decides every random choice")
	f.BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}
