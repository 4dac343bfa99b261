package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/lab/bench"
	"github.com/tidewater/relay/server/lab/bench/edges"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/load/workload"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a fleet, drain a gateway under its clients, power it off and clean up",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options := demoOptions()
			fmt.Printf(`Relay demo: %d clients follow live scores through gateway gw1 and check every
byte. As a match ends we drain gw1, slowly enough to watch, and cut its power.

`, options.Connections)
			err := runBench(cmd, options, benchSetup{}, func(report *bench.Report) error {
				fmt.Println("\nA client's stall is its longest wait for any message. The control is the same\ntraffic with no drain.")
				report.WriteBrief(os.Stdout)
				return nil
			})
			if err != nil {
				return err
			}
			return withOwnLab(cmd, demoTheEdge)
		},
	}
}

func demoTheEdge(ctx context.Context, lab fleet.Fleet) error {
	options := edges.Options{Pairs: min(100*runtime.NumCPU(), 1000), Workload: workload.Spec{Seed: 1, Topics: 20, Rate: 400, Size: 100, Round: 2 * time.Second}}
	fmt.Printf(`
Now with a server that stays where it is. %d clients reach it through relay-edge
on gw1. Each moves together with its connection to that server.

`, options.Pairs)
	report, err := edges.Run(ctx, lab, options, os.Stderr)
	if err != nil {
		return err
	} else if err := report.Err(); err != nil {
		return err
	}
	r := report.Results[0]
	fmt.Printf("\n%d pairs moved in %.1f s, and gw1 is off. Nobody reconnected, and no byte was wrong.\nThe p99 stall was %.0f ms, and %.0f ms in the control.\n",
		r.Outcome.Moved, r.Outcome.Seconds, r.Drain.Moved.P99, r.Control.Moved.P99)
	return nil
}

// demoOptions are a bench that is small enough for this machine.
func demoOptions() bench.Options {
	options := bench.Defaults("light")
	options.Connections = min(400*runtime.NumCPU(), 4000)
	options.Fleet.Gateways, options.Fleet.Fronts = 3, 2
	options.Shared = true
	options.Within = 5 * time.Second
	return options
}
