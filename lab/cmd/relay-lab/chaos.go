package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab/chaos"
	"github.com/tidewater/relay/server/lab/fleet"
)

func newChaosCommand() *cobra.Command {
	options := chaos.Defaults()
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a loaded fleet at random while it is drained, and check every promise",
		Long: `Chaos starts a lab of its own, puts checked traffic on it, and kills, pauses and
cuts off its nodes while drains and moves run. It fails if any promise was
broken, or if a connection was lost that no fault explains. See docs/lab/chaos.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return cli.BadUsage(err)
			}
			return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error {
				report, err := chaos.Run(ctx, lab, options, os.Stderr)
				if report == nil {
					return err
				}
				return errors.Join(err, showChaos(report, asJSON))
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	addChaosFlags(cmd, &options)
	return cmd
}

func showChaos(report *chaos.Report, asJSON bool) (err error) {
	if asJSON {
		err = cli.PrintJSON(report)
	} else {
		report.WriteText(os.Stdout)
	}
	if !report.Passed {
		return errors.Join(err, errors.New(report.Headline()))
	}
	fmt.Fprintln(os.Stderr, report.Headline())
	return err
}

func addChaosFlags(cmd *cobra.Command, o *chaos.Options) {
	f := cmd.Flags()
	f.Uint64Var(&o.Workload.Seed, "seed", o.Workload.Seed, "chooses the faults, the commands and the traffic")
	f.IntVar(&o.Faults, "faults", o.Faults, "how many faults to inflict")
	f.StringSliceVar(&o.Only, "only", nil, "draw only these faults, from "+strings.Join(chaos.Kinds(), ", "))
	f.StringSliceVar(&o.Without, "without", nil, "never draw these faults")
	f.IntVar(&o.Handoffs, "min-handoffs", 0, "fail if connections moved fewer times (default once each)")
	f.IntVar(&o.Connections, "connections", o.Connections, "clients that stay, and reconnect if they are lost")
	f.Var(suffixed{&o.Churn, "/s"}, "churn", "clients that connect, talk and leave, as in 200/s")
	f.IntVar(&o.Workload.Rate, "rate", o.Workload.Rate, "bytes a second to each connection, on average")
	f.IntVar(&o.Workload.Size, "size", o.Workload.Size, "mean bytes in an update")
	f.DurationVar(&o.Workload.Round, "round", o.Workload.Round, "how often the traffic repeats itself, with a burst")
	f.IntVar(&o.Operators, "operators", o.Operators, "drains and moves under way at once")
	f.IntVar(&o.Fleet.Gateways, "gateways", o.Fleet.Gateways, "gateways in the lab")
	f.IntVar(&o.Fleet.Zones, "zones", 0, "zones in the lab; they add the faults kill-zone and freeze-zone")
	f.IntVar(&o.Fleet.Routers, "routers", 0, "BGP routers in the lab; they add the faults "+strings.Join(chaos.RouterKinds(), ", "))
	// This is off for the reason that lab.Options gives. Use it in some runs of every campaign.
	f.BoolVar(&o.Fleet.GRO, "gro", false, "have the nodes merge packets of a wire's size")
	// This finds faults that only connection tracking shows. It is off since it needs nftables. Use it in some runs of every campaign. No gain
	// was measured. See journal/decisions/stricter-chaos.md.
	f.BoolVar(&o.Fleet.Firewall, "firewall", false, "give gateways and fronts a stateful firewall")
	// This is off since a pair's stalls are judged more loosely. Use it in some runs of every campaign. It has no gain to measure. See
	// journal/decisions/checking-the-edge.md.
	f.BoolVar(&o.Fleet.Edge, "edge", false, "send two clients in five through relay-edge, to a server that is not drained")
	f.DurationVar(&o.Fleet.SteeringSkew, "steering-skew", o.Fleet.SteeringSkew, "make each front apply each update up to this late")
	f.DurationVar(&o.Fleet.Grace, "grace", o.Fleet.Grace, "the fleet's grace period, which the long faults outlast")
	f.DurationVar(&o.Patience, "patience", o.Patience, "how long a client waits for an answer")
	f.StringVar(&o.Keep, "keep", "", "copy the logs of a run that fails into this directory")
}
