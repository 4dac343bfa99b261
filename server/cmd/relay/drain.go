package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

type drainFlags struct {
	hostsFlags
	admin.DrainOptions
	deadline       time.Duration
	detach, dryRun bool
}

func newDrainCommand() *cobra.Command {
	var flags drainFlags
	cmd := &cobra.Command{
		Use:   "drain GATEWAY|FRONT... | --zone ZONE",
		Short: "Move every connection off a gateway, or withdraw a front, so that it can be powered off",
		Long: `Move every connection off a gateway. Exits 0 only when it can be powered off that instant,
unless --detach or --dry-run is given. Several hosts make one drain, which exits 0 only when
all can be powered off together.

The drain runs in the gateway's agent. Ctrl-C detaches from it, running it again
reattaches, and 'relay cancel' stops it. Without --evict it closes no connection, except one that
will not finish its handshake.

A front withdraws its route. Its drain ends once clients' packets have stopped arriving and
another front is announced. A host that is both is withdrawn first, and then emptied.

A host without which the store has no majority is drained all the same, but the exit status is 1.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if slices.Equal(args, []string{os.Getenv("RELAY_HOST")}) {
				flags.By = fleet.ByRoll // this is its hook
			}
			ctx := cmd.Context()
			if flags.Zone = flags.zone; flags.deadline > 0 {
				flags.Deadline = started.Add(admin.JustUnder(flags.deadline))
				var cancel context.CancelFunc
				ctx, cancel = context.WithDeadline(ctx, flags.Deadline)
				defer cancel()
			}
			own := slices.IndexFunc(args, func(name string) bool { return slices.Contains(flags.To, name) })
			switch {
			case flags.Within < 0:
				return cli.BadUsage(errors.New("--within cannot be negative"))
			case own >= 0:
				return cli.BadUsage(fmt.Errorf("%s cannot be its own target", args[own]))
			case flags.dryRun && len(args) != 1:
				return cli.BadUsage(errors.New("--dry-run takes one name"))
			case flags.dryRun:
				return flags.withFleet(func(c *admin.Client) error { return flags.forecast(ctx, c, args[0]) })
			case flags.detach:
				return flags.withFleet(func(c *admin.Client) error { return flags.start(ctx, c, args) })
			default:
				return flags.drain(ctx, args)
			}
		},
	}
	flags.register(cmd)
	// A pace spreads a drain's work. There is none by default, since it makes the drain slower, and fails it at the deadline. Give one on a
	// busy fleet, or when time is limited. With 30s, one seed's drain took 16.6 s, and the p99 stall was 69 ms, against 61 flat out. So no
	// gain in stall was shown. See journal/measurements/targets-3.md.
	cmd.Flags().DurationVar(&flags.Within, "within", 0, "spread the drain over this time, and stop if it takes longer")
	deadlineFlag(cmd, &flags.deadline, "the power goes off this `time` after the command starts; it returns by then")
	evictFlag(cmd, &flags.Evict)
	listFlag(cmd, &flags.To, "to", "the only `gateways` to move connections to; by default any that serve")
	cmd.Flags().BoolVar(&flags.detach, "detach", false, "return once the drain has begun")
	cmd.Flags().BoolVar(&flags.dryRun, "dry-run", false, "move nothing, but list what would hold the drain up; exits 1 if anything would")
	cmd.MarkFlagsMutuallyExclusive("detach", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("within", "deadline")
	return cmd
}

func (f *drainFlags) drain(ctx context.Context, names []string) error {
	var caveat string
	f.drains = true
	err := f.operate(func(c *admin.Client, watch func(admin.Progress)) (err error) {
		if names, err = f.hosts(ctx, c, names, f.Deadline); err == nil {
			caveat, err = c.DrainToPowerOff(ctx, names[0], f.DrainOptions, watch, names[1:]...)
		}
		return err
	})
	if caveat != "" {
		fmt.Fprintln(os.Stderr, caveat)
	}
	if err == nil && !f.json {
		fmt.Printf("%s can be powered off.\n", admin.Abridge(names))
	}
	return err
}

func (f *drainFlags) start(ctx context.Context, c *admin.Client, names []string) error {
	var last admin.Progress
	names, err := f.hosts(ctx, c, names, f.Deadline)
	if err == nil {
		err = c.StartHostDrain(ctx, names[0], f.DrainOptions, func(p admin.Progress) { last = p }, names[1:]...)
	}
	if err != nil {
		return err
	}
	return f.report(last, "%s is draining, and cannot be powered off yet. Wait for it with 'relay drain %s', or stop it with 'relay cancel %s'.",
		admin.Subject(names), strings.Join(names, " "), names[0])
}

func (f *drainFlags) forecast(ctx context.Context, c *admin.Client, name string) error {
	forecast, err := c.DryRunHost(ctx, name, f.To)
	if err != nil {
		return err
	}
	if len(forecast.Blockers) > 0 {
		err = fmt.Errorf("a drain of %s would not finish", name)
	}
	if f.json {
		return errors.Join(err, cli.PrintJSON(forecast))
	}
	fmt.Printf("%s has %d connections in %d buckets.\n", name, forecast.Connections, forecast.Buckets)
	if len(forecast.Targets) > 0 {
		fmt.Printf("They could go to %s.\n", admin.Abridge(forecast.Targets))
	}
	for _, why := range forecast.PassedOver {
		fmt.Printf("None would go to %s.\n", why)
	}
	for _, b := range forecast.Blockers {
		fmt.Printf("blocker: %s\n remedy: %s\n", b.What, b.Remedy)
	}
	if err == nil {
		fmt.Println("Nothing is known to stand in the way. Only a move can show whether the targets accept the connections' state.")
	}
	return err
}
