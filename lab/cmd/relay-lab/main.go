// Relay-lab is "relay lab": a whole fleet in network namespaces, and the
// programs that load it, break it and judge it.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
)

func main() { cli.Main(newRootCommand(), append([]string{"lab"}, os.Args[1:]...)) }

// newRootCommand puts the lab where users find it, so that its help says "relay lab".
func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "relay"}
	root.AddCommand(newLabCommand())
	return root
}

func newLabCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Run a whole fleet in network namespaces (needs root)",
	}
	cmd.PersistentFlags().String("name", cmp.Or(os.Getenv(lab.NameVariable), lab.DefaultName), "the lab to act on; also $"+lab.NameVariable)
	cmd.AddCommand(
		newUpCommand(),
		newStatusCommand(),
		newExecCommand(),
		newDoctorCommand(),
		newWANCommand(),
		newShapeCommand(),
		newEmulateCommand(),
		newBalanceCommand(),
		newFaultCommand(),
		newDownCommand(),
		newBenchCommand(),
		newBenchClientCommand(),
		newBenchBackendCommand(),
		newBenchEchoCommand(),
		newProxiesCommand(),
		newEdgesCommand(),
		newCrashesCommand(),
		newDemoCommand(),
		newChaosCommand(),
		newScaleCommand(), newStandInsCommand(),
		newSimulateCommand(),
		newLoadCommand(),
		newJudgeCommand(),
	)
	return cmd
}

// labName returns the lab that a command under "relay lab" is to act on.
func labName(cmd *cobra.Command) string { return cmd.Flag("name").Value.String() }

// withLab runs fn on the lab that cmd names.
func withLab(cmd *cobra.Command, fn func(*lab.Lab) error) error {
	l, err := lab.Open(labName(cmd))
	if err != nil {
		return labError(err)
	}
	return labError(fn(l))
}

// labError marks as bad usage what the lab refused as invalid.
func labError(err error) error {
	if errors.Is(err, lab.ErrInvalid) {
		return cli.BadUsage(err)
	}
	return err
}

func newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "End a lab and remove every trace of it",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := lab.Down(labName(cmd)); err != nil {
				return labError(err)
			}
			fmt.Fprintf(os.Stderr, "Lab %s is down.\n", labName(cmd))
			return nil
		},
	}
}

func newExecCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "exec NODE -- COMMAND...",
		Short:   "Run a command on a node",
		Example: "  relay lab exec client1 -- nc 192.0.2.1 7000",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withLab(cmd, func(l *lab.Lab) error { return l.Exec(args[0], args[1:]) })
		},
	}
}

// withOwnLab names a lab that no one else uses, for run to start and remove.
func withOwnLab(cmd *cobra.Command, run func(context.Context, fleet.Fleet) error) error {
	relay, err := cli.Beside("relay")
	if err != nil {
		return err
	}
	// A closed terminal or pipe must not end us before the lab is removed.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	defer stop()

	// The name is only a prefix, so that cleaning up can never take down the user's own lab.
	return run(ctx, fleet.Fleet{Relay: relay, Name: fmt.Sprintf("%s-%s-%d", labName(cmd), cmd.Name(), os.Getpid())})
}
