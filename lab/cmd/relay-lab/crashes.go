package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab/bench/crashes"
	"github.com/tidewater/relay/server/lab/fleet"
)

func newCrashesCommand() *cobra.Command {
	const most = 6000 // this process has three descriptors for each
	var o crashes.Options
	cmd := &cobra.Command{
		Use:   "crashes [one|host1|host2|host3|two|zone]...",
		Short: "Cut the power of loaded gateways, and time what clients see behind Relay and behind HAProxy",
		Long:  "It fails if Relay tells a client late, or harms one of a survivor. See docs/lab/bench.md.",
		Args:  cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, names []string) error {
			if o.Connections < 100 || o.Connections > most || o.Grace <= 0 {
				return cli.BadUsage(fmt.Errorf("there must be 100 to %d connections, and a grace period", most))
			}
			return withOwnLab(cmd, func(ctx context.Context, lab fleet.Fleet) (broken error) {
				fmt.Println(crashes.Heading)
				for _, loss := range crashes.Losses {
					if len(names) > 0 && !slices.Contains(names, loss.Name) {
						continue
					}
					result, err := crashes.Run(ctx, lab, loss, o)
					if err != nil {
						return err
					}
					result.WriteText(os.Stdout)
					broken = errors.Join(broken, result.Err())
				}
				return broken
			})
		},
	}
	for _, loss := range crashes.Losses {
		cmd.ValidArgs = append(cmd.ValidArgs, loss.Name)
	}
	cmd.Flags().IntVar(&o.Connections, "connections", most, "behind each of the two")
	cmd.Flags().DurationVar(&o.Grace, "grace", 5*time.Second, "the fleet's grace period")
	return cmd
}
