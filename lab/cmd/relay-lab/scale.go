package main

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/scale"
)

func newScaleCommand() *cobra.Command {
	o := scale.Defaults()
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "scale",
		Short: "Roll, or empty part of, a large fleet under load, and report what that cost",
		Long: `Scale starts a lab of its own, fills it with checked echo connections, and rolls
it with a hook that cuts each gateway's power. --trials has it drain many gateways
or a zone at once, or pause the store. It fails if a connection was lost, or a drain
or the roll did not finish. The defaults need a large machine: see docs/lab/scale.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.Validate(); err != nil {
				return cli.BadUsage(err)
			}
			return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error {
				report, err := scale.Run(ctx, lab, o, os.Stderr)
				if report == nil {
					return err
				}
				return errors.Join(err, showScale(report, asJSON))
			})
		},
	}
	f := cmd.Flags()
	f.BoolVar(&asJSON, "json", false, "print the report as JSON")
	f.IntVar(&o.Fleet.Gateways, "gateways", o.Fleet.Gateways, "gateways in the lab")
	f.IntVar(&o.Fleet.Fronts, "fronts", o.Fleet.Fronts, "fronts in the lab")
	f.IntVar(&o.Fleet.Stores, "stores", o.Fleet.Stores, "members of the store; the trials faults and zone have at least 3")
	f.StringSliceVar(&o.Trials, "trials", o.Trials, "what to do to the fleet, in order: all, or some of "+strings.Join(scale.AllTrials, ","))
	f.IntVar(&o.Warned, "warned", 0, "gateways that are warned at once (default a sixth)")
	f.DurationVar(&o.Notice, "notice", o.Notice, "how long they have; a zone has four times that")
	f.IntVar(&o.Fleet.Routers, "routers", 0, "BGP routers in the lab")
	// --firewall and --roll-fronts try a whole site's patching. They are off since the usual run times the gateways' roll alone. Use them
	// after a change to the fronts. No gain was measured. See journal/decisions/no-router.md.
	f.BoolVar(&o.Fleet.Firewall, "firewall", false, "give gateways and fronts a stateful firewall")
	f.BoolVar(&o.RollFronts, "roll-fronts", false, "reboot every front too, after the gateways")
	// This tells the handoffs' stalls from the machine's. It is off since it rolls nothing. Run it beside a roll whose p99 is high. It has yet
	// to finish with 500 gateways. See journal/bugs/U3-the-roll-of-500.md.
	f.BoolVar(&o.Control, "control", false, "the same clients and as many boots, but of empty gateways, so that nothing moves")
	f.IntVar(&o.Fleet.Buckets, "buckets", 0, "a power of two (default: at least 2,048 for each gateway)")
	f.IntVar(&o.Parallel, "parallel", o.Parallel, "gateways that are out at once")
	f.DurationVar(&o.Within, "within", 0, "spread each drain over this long (default flat out)")
	f.IntVar(&o.PerGateway, "per-gateway", o.PerGateway, "connections for each gateway")
	f.DurationVar(&o.Every, "every", o.Every, "how often each connection asks for an echo")
	f.DurationVar(&o.Off, "off", o.Off, "how long each gateway is without power")
	f.DurationVar(&o.Rest, "rest", o.Rest, "how long to measure the fleet before the roll")
	f.IntVar(&o.Reserve, "reserve-cores", 0, "set this many cores aside for the store and the fronts, in place of machines of their own")
	f.StringVar(&o.Keep, "keep", "", "copy the logs of a run that fails into this directory")
	return cmd
}

func showScale(report *scale.Report, asJSON bool) (err error) {
	if asJSON {
		err = cli.PrintJSON(report)
	} else {
		report.WriteText(os.Stdout)
	}
	if !report.Passed {
		return errors.Join(err, errors.New(report.Violations[0].Detail))
	}
	return err
}

func newStandInsCommand() *cobra.Command {
	var s scale.StandIns
	cmd := &cobra.Command{
		Use:   "stand-ins",
		Short: "Have thousands of daemons join a real store of three, roll and lose a sixth, and report its load",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := s.Validate(); err != nil {
				return cli.BadUsage(err)
			}
			return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error { return s.Run(ctx, lab, os.Stdout) })
		},
	}
	f := cmd.Flags()
	f.IntVar(&s.Gateways, "gateways", 500, "stand-ins for agents")
	f.IntVar(&s.Fronts, "fronts", 40, "stand-ins for fronts")
	f.IntVar(&s.Rolled, "rolled", 40, "gateways that take their turn in the roll")
	f.IntVar(&s.Parallel, "parallel", 4, "how many of those are out at once")
	f.DurationVar(&s.For, "for", 10*time.Second, "how long to measure at rest")
	return cmd
}
