package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/roll"
)

func newRollCommand() *cobra.Command {
	var flags operatorFlags
	var c roll.Config
	var reserve string
	var abandon bool
	cmd := &cobra.Command{
		Use:   "roll --exec CMD [--parallel N] [GATEWAY|FRONT...]",
		Short: "Drain, patch and undrain every gateway and front, a few at a time",
		Long: `Take each gateway in turn, and then each front: drain it, run the hook, wait for it to be
healthy, and undrain it. The last front never goes out, nor the store's majority. At the end,
the gateways that were patched last get their share of the connections back.

The hook runs here, in sh, with $RELAY_HOST and $RELAY_HOST_ADDR set. It must be safe
to run twice. If it can return before the host has gone down to reboot, add --reboots. If it
cannot, --reboots=false spares each host a wait to see whether it does go down. One of the
two is needed for a host without relay-drain.service, and after a hook that was cut short.

A failure or Ctrl-C stops the roll, and the same command resumes it.`,
		Example: `  relay roll --parallel 25 --reboots --exec 'ssh $RELAY_HOST_ADDR "apt-get -y upgrade && shutdown -r +0"'`,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if abandon {
				return flags.withFleet(func(client *admin.Client) error { return abandonRoll(cmd.Context(), client, flags.json) })
			}
			c.Names, c.HealthyFor, c.RebootsUnsaid = args, healthyFor(cmd), !cmd.Flags().Changed("reboots")
			c.Reserve, err = parseReserve(reserve)
			if err = errors.Join(err, checkRoll(c)); err != nil {
				return cli.BadUsage(err)
			}
			return flags.withFleet(func(client *admin.Client) error { return runRoll(cmd.Context(), client, c, flags.json) })
		},
	}
	flags.register(cmd)
	f := cmd.Flags()
	f.StringVar(&c.Hook, "exec", "", "the hook: a shell `command` that patches one host")
	f.IntVar(&c.Parallel, "parallel", 1, "the most hosts to have out at once")
	listFlag(cmd, &c.Except, "except", "`hosts` to leave alone")
	f.StringVar(&c.Only, "only", "", "roll only the `gateways`, or only the fronts that are not gateways too")
	f.StringVar(&reserve, "reserve", "50%", "take no gateway out unless this `number` or percentage of them would still be serving")
	f.DurationVar(&c.Within, "within", 0, "spread each drain over this time, and stop if one takes longer")
	deadlineFlag(cmd, &c.Deadline, "give each drain this `time`, with no pace, and stop if one takes longer")
	evictFlag(cmd, &c.Evict)
	f.DurationVar(&c.HookTimeout, "hook-timeout", 30*time.Minute, "end a hook after this long, and stop")
	f.DurationVar(&c.HealthTimeout, "health-timeout", 10*time.Minute, "stop if a gateway is not healthy this long after its hook")
	f.Duration("healthy-for", rebootWatch, "how long a host must stay healthy before it is undrained; 1s if --reboots says whether it reboots")
	// This waits for a reboot however long that takes to begin. It is off since a roll whose hook does not reboot would wait in vain.
	// Turn it on whenever the hook reboots. There is no gain to measure. See journal/decisions/roll.md.
	f.BoolVar(&c.Reboots, "reboots", false, "the hook reboots the gateway, so it is not healthy until it has booted")
	f.DurationVar(&c.LockTimeout, "lock-timeout", roll.DefaultLockTimeout, "how long the next roll waits if this one is killed, at least 10s; without the store, hooks are ended sooner than that")
	// This spares the hosts that are done another drain. It is off since they would never get the new hook. Turn it on when you have only
	// mended the old one. The gain was not measured. See journal/decisions/roll.md.
	f.BoolVar(&c.Resume, "resume", false, "carry on the unfinished roll, though with another hook")
	f.BoolVar(&abandon, "abandon", false, "forget the unfinished roll, and do nothing else")
	cmd.MarkFlagsMutuallyExclusive("exec", "abandon")
	cmd.MarkFlagsMutuallyExclusive("within", "deadline")
	return cmd
}

// rebootWatch is how long a host is left empty, if nobody has said whether its hook reboots it. By then a reboot has begun, or is scheduled.
const rebootWatch = 15 * time.Second

func healthyFor(cmd *cobra.Command) time.Duration {
	if cmd.Flags().Changed("reboots") && !cmd.Flags().Changed("healthy-for") {
		return time.Second
	}
	d, _ := cmd.Flags().GetDuration("healthy-for") // it is one
	return d
}

func checkRoll(c roll.Config) error {
	switch {
	case strings.TrimSpace(c.Hook) == "":
		return errors.New("say how to patch a gateway, with --exec CMD")
	case !slices.Contains([]string{"", "gateways", "fronts"}, c.Only):
		return errors.New("--only is gateways or fronts")
	case c.Parallel < 1:
		return errors.New("--parallel must be at least 1")
	case min(c.Within, c.HealthyFor) < 0 || min(c.HookTimeout, c.HealthTimeout) <= 0:
		return errors.New("a time cannot be negative, nor a timeout zero")
	case c.LockTimeout < roll.MinLockTimeout:
		return fmt.Errorf("--lock-timeout must be at least %v", roll.MinLockTimeout)
	case c.Resume && len(c.Names)+len(c.Except) > 0:
		return errors.New("--resume keeps the gateways of the unfinished roll, so name none")
	}
	return nil
}

func parseReserve(s string) (func(gateways int) int, error) {
	digits, percent := strings.CutSuffix(s, "%")
	n, err := strconv.Atoi(digits)
	if err != nil || n < 0 || percent && n > 100 {
		return nil, fmt.Errorf("--reserve is %q, not a number of gateways or a percentage", s)
	}
	if percent {
		return func(gateways int) int { return (gateways*n + 99) / 100 }, nil
	}
	return func(int) int { return n }, nil
}

func runRoll(ctx context.Context, client *admin.Client, c roll.Config, asJSON bool) error {
	c.Say, c.Stop = narrator(), ctx.Done()
	ctx, done := untilSecondSignal(ctx, func() { c.Say("stopping once the hooks that have begun are done; Ctrl-C again ends them") })
	defer done()
	result, err := roll.Run(ctx, client, c)
	if len(result.Patched)+len(result.Left) == 0 {
		return err // it never began
	} else if asJSON {
		return errors.Join(err, cli.PrintJSON(result))
	}
	fmt.Printf("Patched %d of %d hosts. Moved %d connections in %.1f s, and %d handoffs aborted.\n",
		len(result.Patched), len(result.Patched)+len(result.Left), result.Moved+result.Refilled, result.Seconds, result.Aborted)
	if result.Handshakes > 0 {
		fmt.Printf(handshakesGivenUp, result.Handshakes)
	}
	if result.Evicted > 0 {
		fmt.Printf("%d connections could not move, and were evicted.\n", result.Evicted)
	}
	for _, reasons := range []map[string]string{result.Failed, result.Skipped} {
		for _, name := range slices.Sorted(maps.Keys(reasons)) {
			fmt.Printf("%s was not patched: %s\n", name, reasons[name])
		}
	}
	return err
}

// untilSecondSignal returns a context that outlives the signal which ends first.
func untilSecondSignal(first context.Context, atFirst func()) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(first))
	stop := context.AfterFunc(first, func() {
		second, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		defer stop()
		atFirst()
		<-second.Done()
		cancel(errors.New("it was interrupted twice, so it ended its hooks"))
	})
	return ctx, func() { stop(); cancel(nil) }
}

func narrator() func(string) {
	begun := time.Now()
	return func(line string) { fmt.Fprintf(os.Stderr, "%7.1fs %s\n", time.Since(begun).Seconds(), line) }
}

func abandonRoll(ctx context.Context, client *admin.Client, asJSON bool) error {
	last, err := roll.Abandon(ctx, client, narrator())
	if err != nil {
		return err
	}
	out := last.Out()
	if asJSON {
		return cli.PrintJSON(map[string]any{"abandoned": len(last.Gateways) > 0, "out": out})
	}
	fmt.Println("No roll is unfinished now.")
	for _, name := range slices.Sorted(maps.Keys(out)) {
		fmt.Printf("%s was left %s. Once it is fit to serve, run 'relay undrain %[1]s'.\n", name, out[name])
	}
	return nil
}
