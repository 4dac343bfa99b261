package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench"
	"github.com/tidewater/relay/server/lab/fleet"
)

func newBenchCommand() *cobra.Command {
	options := bench.Defaults(defaultLoad)
	var setup benchSetup
	var out benchOutput
	var compare, overhead bool
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Drain a loaded gateway, cut its power, and report what the clients saw",
		Long: `Bench starts a lab of its own and puts checked, open-loop traffic on it. After a
control window it drains gw1 through a match-end burst and cuts its power. It
fails if any promise was broken. See docs/lab/bench.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := applyLoad(cmd, setup.load, &options); err != nil {
				return cli.BadUsage(err)
			}
			if err := options.Validate(); err != nil {
				return cli.BadUsage(err)
			}
			switch {
			case compare:
				return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error { return out.compare(ctx, lab, options) })
			case out.summary || out.reportDir != "":
				return cli.BadUsage(errors.New("--summary and --report need --compare"))
			case overhead:
				return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error { return out.overhead(ctx, lab, options) })
			}
			return runBench(cmd, options, setup, out.single)
		},
	}
	f := cmd.Flags()
	f.BoolVar(&out.json, "json", false, "print the report as JSON")
	// --compare and --overhead put Relay beside its alternatives. They are off since each takes several runs. Use them to renew the published
	// figures. They have no gain to measure. See journal/decisions/comparisons.md and journal/measurements/targets.md.
	f.BoolVar(&compare, "compare", false, "run relay, drop, reconnect and reconnect-paced in turn, and measure the floor")
	f.StringVar(&out.reportDir, "report", "", "write the comparison to this directory, as Markdown with plots")
	f.BoolVar(&out.summary, "summary", false, "end with the comparison as one line, from which benchplot draws the report")
	f.BoolVar(&overhead, "overhead", false, "run idle and plain in turn, and compare the gateway's CPU")
	f.StringVar(&setup.load, "load", defaultLoad, "match, light, dense, echo, idle or proxy: sets the defaults of the traffic's flags")
	f.StringVar(&setup.relay, "relay", "", "measure another build: the `path` of its relay program")
	f.BoolVar(&setup.floor, "floor", true, "afterwards, measure the least that a delivery can cost")
	addBenchFlags(cmd, &options)
	for _, single := range []string{"method", "move", "capture", "relay"} {
		cmd.MarkFlagsMutuallyExclusive("compare", "overhead", single)
	}
	return cmd
}

func addBenchFlags(cmd *cobra.Command, o *bench.Options) {
	f := cmd.Flags()
	f.StringVar(&o.Method, "method", o.Method, "one of "+strings.Join(bench.Methods(), ", "))
	f.IntVar(&o.Move, "move", 0, "shed this many connections instead of draining, and leave the power on")
	f.IntVar(&o.Moves, "moves", o.Moves, "repeat --move this many times, back to back")
	f.IntVar(&o.Drains, "drains", o.Drains, "drain this many gateways at once")
	f.BoolVar(&o.Full, "full", false, "put about as many connections on each gateway that is drained")
	f.BoolVar(&o.Even, "even", false, "put about as many connections on every gateway")
	f.DurationVar(&o.Apart, "apart", 0, "with --drains: warn the last this long after the first")
	f.DurationVar(&o.Notice, "notice", 0, "give the drain this deadline, and cut the power then, whatever it says")
	// This shows what a target's death costs the source's clients: at most 134 ms with 60,000, and 6.9 s in one small run. It is off since the
	// target's own are lost. Use it after a change to aborts. See journal/measurements/targets-3.md.
	f.BoolVar(&o.KillTarget, "kill-target", false, "kill one of the drain's targets as a burst strikes")
	f.IntVar(&o.Busy, "busy", o.Busy, "more clients, which exchange a message every 10 ms")
	// This gains nothing, and so is off: one seed's p99 was 174 ms with it, and 61 without. Use it to compare with a smaller machine. See
	// journal/measurements/targets-3.md.
	f.BoolVar(&o.Shared, "shared-cores", false, "give no node cores of its own, as on a machine with fewer than 32")
	f.IntVar(&o.Connections, "connections", o.Connections, "connections on the gateway that is drained")
	f.IntVar(&o.Bystanders, "bystanders", 0, "connections on the other gateways (default a tenth as many)")
	f.Var(suffixed{&o.Churn, "/s"}, "churn", "clients that connect, talk and leave, as in 200/s")
	f.StringSliceVar(&o.Protocols, "protocols", o.Protocols, "an even mix of any of tcp, tls and ws, or of proxy and proxy-tls")
	f.StringVar(&o.Fleet.Interface, "interface", "", "with --load echo or idle: serve through one of "+strings.Join(lab.Interfaces, ", "))
	f.IntVar(&o.Fleet.StateSize, "state-size", 0, "with --interface: bytes of state for each connection")
	f.Uint64Var(&o.Workload.Seed, "seed", o.Workload.Seed, "chooses the topics, times, sizes and data")
	f.IntVar(&o.Workload.Rate, "rate", o.Workload.Rate, "bytes a second to each connection, on average")
	f.IntVar(&o.Workload.Size, "size", o.Workload.Size, "mean bytes in an update; smaller means more packets at the same rate")
	f.DurationVar(&o.Workload.RequestEvery, "request-every", 0, "mean time between a client's requests (default five updates)")
	f.BoolVar(&o.Workload.Burst, "burst", o.Workload.Burst, "triple the traffic for a fifth of each round, as when a match ends")
	f.DurationVar(&o.Workload.Round, "round", o.Workload.Round, "how often the traffic repeats itself")
	f.DurationVar(&o.Window, "window", 0, "length of each window (default as many rounds as the drain should need)")
	f.DurationVar(&o.Within, "within", 0, "spread the drain over this long (default flat out)")
	f.IntVar(&o.Fleet.Gateways, "gateways", o.Fleet.Gateways, "gateways in the lab")
	f.IntVar(&o.Fleet.Fronts, "fronts", o.Fleet.Fronts, "fronts in the lab")
	f.IntVar(&o.Fleet.Stores, "stores", o.Fleet.Stores, "stores in the lab")
	f.IntVar(&o.Fleet.Workers, "workers", 0, "workers on each gateway (default one for every 7,500 connections, up to 63)")
	f.IntVar(&o.Fleet.Buckets, "buckets", 0, "buckets in the lab (default the lab's, or past 262,144 connections one for every 32)")
	f.DurationVar(&o.Fleet.SteeringSkew, "steering-skew", 0, "make each front apply each update up to this late")
	f.DurationVar(&o.Path.RTT, "rtt", 0, "add this to the clients' round trip")
	f.DurationVar(&o.Path.Jitter, "jitter", 0, "and up to this much more")
	f.Var(suffixed{&o.Path.LossPercent, "%"}, "loss", "packets lost each way, as in 1%")
	// This catches a second sender. It is off since it takes CPU from what is being timed; how much was not measured. Use it after a change to
	// the fence. See journal/decisions/bench-workload.md.
	f.BoolVar(&o.Capture, "capture", false, "capture on the gateways' links and check for one sender at a time")
}

const defaultLoad = "match"

// applyLoad gives the traffic's flags the values of a load, except for those on the command line.
func applyLoad(cmd *cobra.Command, name string, o *bench.Options) error {
	load, known := bench.Loads[name]
	if !known {
		return fmt.Errorf("unknown load %q: choose from match, light, dense, echo, idle and proxy", name)
	}
	for flag, apply := range map[string]func(){
		"protocols":     func() { o.Protocols = load.Protocols },
		"connections":   func() { o.Connections = load.Connections },
		"busy":          func() { o.Busy = load.Busy },
		"rate":          func() { o.Workload.Rate = load.Workload.Rate },
		"size":          func() { o.Workload.Size = load.Workload.Size },
		"round":         func() { o.Workload.Round = load.Workload.Round },
		"request-every": func() { o.Workload.RequestEvery = load.Workload.RequestEvery },
		"burst":         func() { o.Workload.Burst = load.Workload.Burst },
	} {
		if !cmd.Flags().Changed(flag) {
			apply()
		}
	}
	o.Workload.Seeded, o.Workload.EchoEvery = load.Workload.Seeded, load.Workload.EchoEvery
	return nil
}

// benchSetup is what the command decides around a run.
type benchSetup struct {
	load, relay string
	floor       bool
}

// runBench runs the bench and shows the report.
func runBench(cmd *cobra.Command, options bench.Options, setup benchSetup, show func(*bench.Report) error) error {
	return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) error {
		measured := fleet.Fleet{Relay: cmp.Or(setup.relay, lab.Relay), Tools: lab.Relay, Name: lab.Name}
		report, err := bench.Run(ctx, measured, options, os.Stderr)
		if report == nil {
			return err
		}
		if setup.floor {
			err = errors.Join(err, report.MeasureFloor(ctx, lab))
		}
		return errors.Join(err, show(report), verdict(report))
	})
}
